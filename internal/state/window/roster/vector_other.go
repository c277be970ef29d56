//go:build !amd64

package roster

func claimAtHome[B bucket](searches []search, limits limits) { claimPortably[B](searches, limits) }
