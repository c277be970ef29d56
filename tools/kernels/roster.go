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

	// A packed bucket's second line has its last five lows, then spilled, and from word packedFirstStamp on the stamps.
	packedSecondLine, packedSpilled, packedFirstStamp = 64, 84, 11

	allPackedLanes = 1<<21 - 1
	allLanes       = 1<<15 - 1
	lookAhead      = 24
)

func at(base reg.Register, offset int) operand.Mem { return operand.Mem{Base: base, Disp: offset} }

// limits holds copies of the fields of roster.limits.
type limits struct{ newest, life, claimed reg.VecVirtual }

// held returns a bit for each stamp that is in force. age is scratch space of the same width.
func (l limits) held(stamps, age reg.VecVirtual) reg.OpmaskVirtual {
	held := build.K()
	build.VPSUBW(stamps, l.newest, age)
	build.VPTESTMW(stamps, stamps, held)
	build.VPCMPUW(operand.U8(1), l.life, age, held, held) // age < life
	return held
}

// eachSearch writes a function that runs body on each search and its home. body returns a bit for the lane of the search's entry, if any.
func eachSearch(name string, wide bool, stamps int, vector func() reg.VecVirtual, body func(search, home reg.Register, l limits) reg.GPVirtual) {
	build.TEXT(name, build.NOSPLIT, "func(searches *byte, groups int, newest, life, claimed uint64)")
	build.Pragma("noescape")
	build.Doc(name + " is claimPortably, for so many searches. It has no branch that depends on the data.")
	search := argument("searches")
	l := limits{words(argument("newest"), vector()), words(argument("life"), vector()), words(argument("claimed"), vector())}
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
		found := body(search, home, l)
		lane, stamp, none := build.GP64(), build.GP64(), build.GP64()
		build.XORL(none.As32(), none.As32())
		build.TZCNTL(found, lane.As32())
		build.LEAQ(operand.Mem{Base: home, Index: lane, Scale: 2, Disp: stamps}, stamp)
		build.CMOVQCS(none, stamp)
		build.MOVQ(stamp, at(search, searchFound))
		build.ADDQ(operand.U8(searchBytes), search)
	})
}

// chooseLane turns the held lanes into the lane to claim, if any: the first free one, unless the key was found or may be further on.
func chooseLane(search reg.Register, held, found, spilled reg.GPVirtual, all uint32) {
	zero := build.GP32()
	build.XORL(zero, zero)
	build.XORL(operand.U32(all), held)
	build.BLSIL(held, held)
	build.ANDL(at(search, searchFlag), spilled)
	build.ORL(found, spilled)
	build.CMOVLNE(zero, held)
}

func claim(name string, wide bool) {
	eachSearch(name, wide, bucketStamps, build.YMM, func(search, home reg.Register, l limits) reg.GPVirtual {
		stamps, slot, low, high := build.YMM(), build.YMM(), build.ZMM(), build.ZMM()
		build.VMOVDQU16(at(home, bucketStamps), stamps)
		held, match := l.held(stamps, build.YMM()), build.K()
		build.VPBROADCASTW(at(search, searchSlot), slot)
		build.VPBROADCASTD(at(search, searchLow), low)
		build.VPCMPEQW(at(home, bucketSlots), slot, held, match)
		if build.VPCMPEQD(at(home, bucketLows), low, match, match); wide {
			build.VPBROADCASTD(at(search, searchHigh), high)
			build.VPCMPEQD(at(home, bucketHighs), high, match, match)
		}

		found, fresh, spilled := build.GP32(), build.GP32(), build.GP32()
		build.KMOVW(match, found)
		build.KMOVW(held, fresh)
		build.MOVL(at(home, bucketSpilled), spilled)
		chooseLane(search, fresh, found, spilled, allLanes)

		claiming := build.K()
		build.KMOVW(fresh, claiming)
		build.VMOVDQU32(low, claiming, at(home, bucketLows))
		build.VMOVDQU16(slot, claiming, at(home, bucketSlots))
		if build.VMOVDQU16(l.claimed, claiming, at(home, bucketStamps)); wide {
			build.VMOVDQU32(high, claiming, at(home, bucketHighs))
		}
		build.ORL(fresh, found)
		return found
	})
}

func claimPacked() {
	eachSearch("claimPacked", false, packedSecondLine+2*packedFirstStamp, build.ZMM, func(search, home reg.Register, l limits) reg.GPVirtual {
		line, low := build.ZMM(), build.ZMM()
		build.VMOVDQU16(at(home, packedSecondLine), line)
		held, first, second := l.held(line, build.ZMM()), build.K(), build.K()
		build.VPBROADCASTD(at(search, searchLow), low)
		build.VPCMPEQD(at(home, bucketLows), low, first)
		build.VPCMPEQD(line, low, second)
		build.KUNPCKWD(first, second, first)

		found, fresh, spilled := build.GP32(), build.GP32(), build.GP32()
		build.KMOVD(first, found)
		build.KMOVD(held, fresh)
		build.SHRL(operand.U8(packedFirstStamp), fresh)
		build.ANDL(fresh, found)
		build.MOVWLZX(at(home, packedSpilled), spilled)
		chooseLane(search, fresh, found, spilled, allPackedLanes)

		claiming, lastLows, stamp := build.K(), build.K(), build.K()
		build.KMOVD(fresh, claiming)
		build.KSHIFTRD(operand.U8(16), claiming, lastLows)
		build.KSHIFTLD(operand.U8(packedFirstStamp), claiming, stamp)
		build.VMOVDQU32(low, claiming, at(home, bucketLows))
		build.VMOVDQU32(low, lastLows, at(home, packedSecondLine))
		build.VMOVDQU16(l.claimed, stamp, at(home, packedSecondLine))
		build.ORL(fresh, found)
		return found
	})
}

// words fills a vector with copies of a register's low 16 bits.
func words(r reg.Register, v reg.VecVirtual) reg.VecVirtual {
	build.VPBROADCASTW(r.(reg.GPVirtual).As32(), v)
	return v
}
