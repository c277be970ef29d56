// Kernels writes the AVX-512 loops of the package that -pkg names. Each has a portable twin there, and is tested against it.
package main

import (
	"flag"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	flag.Parse()
	switch flag.Lookup("pkg").Value.String() {
	case "event":
		hash()
	case "column":
		unpack()
	case "roster":
		claim("claimNarrow", false)
		claim("claimWide", true)
		claimPacked()
	}
	build.Generate()
}

func argument(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

func broadcast(r reg.Register) reg.VecVirtual {
	v := build.ZMM()
	build.VPBROADCASTQ(r, v)
	return v
}

func constant(n uint64) reg.VecVirtual {
	r := build.GP64()
	build.MOVQ(operand.U64(n), r)
	return broadcast(r)
}

// loop runs body once for each of the groups, of which there is at least one, and returns.
func loop(body func()) {
	groups := argument("groups")
	build.Label("group")
	body()
	build.DECQ(groups)
	build.JNZ(operand.LabelRef("group"))
	build.VZEROUPPER()
	build.RET()
}

func unpack() {
	build.TEXT("unpackGroups", build.NOSPLIT, "func(dst *uint64, src *byte, groups int, spread *[2][64]byte, width, mask, shift, base uint64)")
	build.Pragma("noescape")
	build.Doc("unpackGroups takes apart groups of eight values, each group from width bytes. It reads no other byte.")
	dst, src, spread, width := argument("dst"), argument("src"), argument("spread"), argument("width")
	mask, shift, base := broadcast(argument("mask")), broadcast(argument("shift")), broadcast(argument("base"))

	lowBytes, highBytes, offsets := build.ZMM(), build.ZMM(), build.ZMM()
	build.VMOVDQU64(operand.Mem{Base: spread}, lowBytes)
	build.VMOVDQU64(operand.Mem{Base: spread, Disp: 64}, offsets)
	build.VPADDB(constant(0x0808080808080808), lowBytes, highBytes)
	inGroup := build.K()
	build.KMOVQ(argument("mask"), inGroup) // width bits, and so a bit for each of the group's bytes

	loop(func() {
		packed, values, rest := build.ZMM(), build.ZMM(), build.ZMM()
		build.VMOVDQU8_Z(operand.Mem{Base: src}, inGroup, packed)
		build.VPERMB(packed, lowBytes, values)
		build.VPERMB(packed, highBytes, rest)
		build.VPSHRDVQ(offsets, rest, values)
		build.VPANDQ(mask, values, values)
		build.VPSLLVQ(shift, values, values)
		build.VPADDQ(base, values, values)
		build.VMOVDQU64(values, operand.Mem{Base: dst})
		build.ADDQ(width, src)
		build.ADDQ(operand.U8(64), dst)
	})
}

func hash() {
	build.TEXT("hashGroups", build.NOSPLIT, "func(dst *uint32, cells *uint64, groups int, ranges, keep, set uint64)")
	build.Pragma("noescape")
	build.Doc("hashGroups is Partitioner.Range for groups of eight cells.")
	dst, cells, ranges := argument("dst"), argument("cells"), broadcast(argument("ranges"))
	keep, set := broadcast(argument("keep")), broadcast(argument("set"))
	first, second := constant(0xbf58476d1ce4e5b9), constant(0x94d049bb133111eb)

	loop(func() {
		x := build.ZMM()
		fold := func(bits uint8) {
			high := build.ZMM()
			build.VPSRLQ(operand.U8(bits), x, high)
			build.VPXORQ(high, x, x)
		}
		build.VMOVDQU64(operand.Mem{Base: cells}, x)
		build.VPANDQ(keep, x, x)
		build.VPORQ(set, x, x)
		fold(30)
		build.VPMULLQ(first, x, x)
		fold(27)
		build.VPMULLQ(second, x, x)
		fold(31)
		build.VPSRLQ(operand.U8(32), x, x)
		build.VPMULUDQ(ranges, x, x)
		build.VPSRLQ(operand.U8(32), x, x)
		build.VPMOVQD(x, operand.Mem{Base: dst})
		build.ADDQ(operand.U8(64), cells)
		build.ADDQ(operand.U8(32), dst)
	})
}
