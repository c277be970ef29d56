package mapping

/*
#cgo noescape scan
#cgo nocallback scan
#define _GNU_SOURCE
#include <time.h>

static long scan(const char *text, const char *format, struct tm *fields) {
	const char *end = strptime(text, format, fields);
	return end ? end - text : -1;
}
*/
import "C"

import "unsafe"

// brokenDown is a time as it was written.
type brokenDown struct{ year, month, day, yearDay, hour, minute, second, offset int }

// strptime calls the C library's, which H3 links in anyway. It returns how much of the text
// the format took, or -1. journal/files.md says why the ports to Go would not do.
func strptime(text, format string) (_ brokenDown, taken int) {
	both := make([]byte, 0, 128)
	both = append(append(both, text...), 0)
	both = append(append(both, format...), 0)
	tm := C.struct_tm{tm_mday: 1}
	taken = int(C.scan((*C.char)(unsafe.Pointer(&both[0])), (*C.char)(unsafe.Pointer(&both[len(text)+1])), &tm))
	return brokenDown{
		year: int(tm.tm_year) + 1900, month: int(tm.tm_mon) + 1, day: int(tm.tm_mday), yearDay: int(tm.tm_yday) + 1,
		hour: int(tm.tm_hour), minute: int(tm.tm_min), second: int(tm.tm_sec), offset: int(tm.tm_gmtoff),
	}, taken
}
