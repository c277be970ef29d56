//go:build !linux

package arena

func preferHugePages([]byte) {}

func populate([]byte) {}

func release([]byte) {}
