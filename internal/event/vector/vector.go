// Package vector says whether the processor runs the loops that tools/kernels writes. Each has a portable twin.
package vector

import "golang.org/x/sys/cpu"

// AVX512 is true if the processor has every instruction that those loops use. GODEBUG=cpu.avx512bw=off turns them off.
var AVX512 = cpu.X86.HasAVX512 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
