package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The layouts of package roster, whose tests hold these against its types by running the loops.
const (
	searchHome, searchFound, searchLow, searchHigh, searchFlag, searchSlot, searchBytes = 0, 8, 16, 20, 24, 28, 32
	bucketLows, bucketSpilled, bucketSlots, bucketStamps, bucketHighs                   = 0, 60, 64, 96, 128

	allLanes  = 1<<15 - 1
	lookAhead = 24
)

func at(base reg.Register, offset int) operand.Mem { return operand.Mem{Base: base, Disp: offset} }

func claim(name string, wide bool) {
	build.TEXT(name, build.NOSPLIT, "func(searches *byte, groups int, newest, life, claimed uint64)")
	build.Pragma("noescape")
	build.Doc(name + " is claimPortably, for so many searches. It has no branch that depends on the data.")
	search := argument("searches")
	newest, life, claimed := words(argument("newest")), words(argument("life")), words(argument("claimed"))
	prefetch := func(ahead int) {
		home := build.GP64()
		build.MOVQ(at(search, ahead*searchBytes+searchHome), home)
		build.PREFETCHT0(at(home, bucketLows))
		if build.PREFETCHT0(at(home, bucketSlots)); wide {
			build.PREFETCHT0(at(home, bucketHighs))
		}
	}
	for ahead := range lookAhead {
		prefetch(ahead)
	}

	loop(func() {
		prefetch(lookAhead)
		home := build.GP64()
		build.MOVQ(at(search, searchHome), home)
		stamps, age, slot, low, high := build.YMM(), build.YMM(), build.YMM(), build.ZMM(), build.ZMM()
		held, match := build.K(), build.K()
		build.VMOVDQU16(at(home, bucketStamps), stamps)
		build.VPSUBW(stamps, newest, age)
		build.VPTESTMW(stamps, stamps, held)
		build.VPCMPUW(operand.U8(1), life, age, held, held) // age < life
		build.VPBROADCASTW(at(search, searchSlot), slot)
		build.VPBROADCASTD(at(search, searchLow), low)
		build.VPCMPEQW(at(home, bucketSlots), slot, held, match)
		if build.VPCMPEQD(at(home, bucketLows), low, match, match); wide {
			build.VPBROADCASTD(at(search, searchHigh), high)
			build.VPCMPEQD(at(home, bucketHighs), high, match, match)
		}

		// fresh is the lane to claim, if any: the first free one, unless the key was found or may be further on.
		found, fresh, zero, scratch := build.GP32(), build.GP32(), build.GP32(), build.GP32()
		build.KMOVW(match, found)
		build.KMOVW(held, fresh)
		build.XORL(zero, zero)
		build.XORL(operand.U32(allLanes), fresh)
		build.BLSIL(fresh, fresh)
		build.MOVL(at(home, bucketSpilled), scratch)
		build.ANDL(at(search, searchFlag), scratch)
		build.ORL(found, scratch)
		build.CMOVLNE(zero, fresh)

		claiming := build.K()
		build.KMOVW(fresh, claiming)
		build.VMOVDQU32(low, claiming, at(home, bucketLows))
		build.VMOVDQU16(slot, claiming, at(home, bucketSlots))
		if build.VMOVDQU16(claimed, claiming, at(home, bucketStamps)); wide {
			build.VMOVDQU32(high, claiming, at(home, bucketHighs))
		}

		lane, stamp, none := build.GP64(), build.GP64(), build.GP64()
		build.XORL(none.As32(), none.As32())
		build.ORL(fresh, found)
		build.TZCNTL(found, lane.As32())
		build.LEAQ(operand.Mem{Base: home, Index: lane, Scale: 2, Disp: bucketStamps}, stamp)
		build.CMOVQCS(none, stamp)
		build.MOVQ(stamp, at(search, searchFound))
		build.ADDQ(operand.U8(searchBytes), search)
	})
}

// words returns sixteen copies of a register's low 16 bits.
func words(r reg.Register) reg.VecVirtual {
	v := build.YMM()
	build.VPBROADCASTW(r.(reg.GPVirtual).As32(), v)
	return v
}
