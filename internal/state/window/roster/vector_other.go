//go:build !amd64

package roster

func claimAtHome[B bucket](searches []search, packed bool, limits limits) {
	claimPortably[B](searches, packed, limits)
}
