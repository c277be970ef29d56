package timing

import "time"

// Crossing returns how long a large message may take on a narrow link between the regions.
// One that was sent again sooner would only queue behind itself.
func Crossing(bytes int) time.Duration {
	const leastBytesPerSecond = 128 << 10 // for each log
	return time.Duration(bytes) * (time.Second / leastBytesPerSecond)
}
