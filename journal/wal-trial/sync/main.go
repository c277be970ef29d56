// Command sync-trial measures the CPU time of a synced write, by how the file is written.
//
//	go run journal/wal-trial/sync/main.go DIR
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	page = 4096
	// pause outlasts a tick of the kernel's clock, so that each write changes the file's time, as a log's does.
	pause = 5 * time.Millisecond
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cpu() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func trial(path, way string, size int) time.Duration {
	const writes = 100
	buf := must(syscall.Mmap(-1, 0, size+2*page, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	f := must(os.Create(path))
	defer os.Remove(path)
	syscall.Fallocate(int(f.Fd()), 1, 0, int64(writes*size+page))
	if way == "reused" || way == "direct" {
		for range writes + 1 {
			must(f.Write(buf[:size]))
		}
		must(f.Write(buf[:page]))
	}
	f.Sync()
	if way == "direct" {
		f.Close()
		f = must(os.OpenFile(path, os.O_RDWR|syscall.O_DIRECT, 0))
	}
	defer f.Close()
	start := cpu()
	for i := range writes {
		if way == "nothing" {
			time.Sleep(pause)
			continue
		}
		from, to := i*size, (i+1)*size
		if way != "appended" {
			to = (to + page - 1) / page * page
		}
		if way == "direct" {
			from = from / page * page
		}
		must(f.WriteAt(buf[:to-from], int64(from)))
		must(0, syscall.Fdatasync(int(f.Fd())))
		time.Sleep(pause)
	}
	return (cpu() - start) / writes
}

func main() {
	for _, size := range []int{800, 20_000, 135_000} {
		took := map[string][]int64{}
		for range 3 {
			for _, way := range []string{"nothing", "appended", "padded", "reused", "direct"} {
				took[way] = append(took[way], trial(filepath.Join(os.Args[1], "segment"), way, size).Microseconds())
			}
		}
		fmt.Println(size, "bytes, µs:", took)
	}
}
