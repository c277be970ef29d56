package rule

import (
	"time"

	"github.com/twinsurge/twinsurge/internal/event"
)

// Cluster is the part of a cluster's settings that its caps and policies depend on. settings.Cluster describes the fields.
type Cluster struct {
	Ranges       int
	Resolution   int
	Products     event.Products
	Signals      event.Signals
	PingLife     time.Duration
	PriceHistory time.Duration
	Price        Rule
}
