package roster

import (
	"unsafe"

	"github.com/twinsurge/twinsurge/internal/event/vector"
)

func claimAtHome[B bucket](searches []search, packed bool, limits limits) {
	if !vector.AVX512 {
		claimPortably[B](searches, packed, limits)
		return
	}
	first := (*byte)(unsafe.Pointer(&searches[:len(searches)+lookAhead][0]))
	if packed {
		claimPacked(first, len(searches), uint64(limits.newest), uint64(limits.life), uint64(limits.claimed))
	} else if isWide[B]() {
		claimWide(first, len(searches), uint64(limits.newest), uint64(limits.life), uint64(limits.claimed))
	} else {
		claimNarrow(first, len(searches), uint64(limits.newest), uint64(limits.life), uint64(limits.claimed))
	}
}
