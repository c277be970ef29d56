package client

import "github.com/twinsurge/twinsurge/internal/event"

// These are the nodes' own types, so that events are packed without a copy.
// go doc doesn't follow an alias, so the comments list the members, and a test checks the lists.

// Event is one thing that happened in one cell. Its fields and methods are:
//
//	Time      Millis // when it happened
//	Cell      Cell   // where, and for which product
//	Actor     uint64 // the driver or the rider
//	FareCents uint32 // of a TripCompleted
//	Kind      Kind   // one of the four, or a signal's
//	Origin    Origin // the cluster's: leave it zero
//
//	Check(Grid) error // what a cluster with that grid would refuse it for, apart from its age
//	SetValue(int32)   // of a signal's event. It is kept in FareCents
//	Value() int32
//	Amount() uint64   // the fare or the value, in two's complement
type Event = event.Event

// Cell is a uint64 that holds an H3 cell index, for one Product. Its methods are:
//
//	String() string            // the index in hex, without the product
//	For(Product) Cell          // the same place for a product; For(0) is the bare index
//	Product() Product
//	Valid() bool               // whether it is a bare index
//	Resolution() int
//	CheckResolution(int) error
//	Parent(int) Cell           // the cell of that resolution that it lies in, without the product
//	Zone() Cell                // Parent(3)
//	Base() int                 // the number of its cell of resolution 0
//	InPentagon() bool          // whether that cell is a pentagon
//	Digit(int) int             // which child its ancestor of that resolution is
//	WithDigit(int, int) Cell   // takes a resolution and a digit
//	Bucket(int) int           // its hash, below that number; for its range, see [Client.RangeOf]
type Cell = event.Cell

// Product is a uint64 that numbers a kind of ride; zero is the default. Get one from
// [Client.Product], give it to Cell.For, and send to or read the cell that you get.
type Product = event.Product

// Grid says which cells and signals a cluster counts. Its fields and methods are:
//
//	Resolution int
//	Products   Products // a []string of their names
//	Signals    Signals  // a slice, with the Name and Keep of each
//
//	Holds(Cell) bool // whether that is a cell, of any resolution, for one of the products
type Grid = event.Grid

// Millis is an int64 that holds a Unix time in milliseconds. Its method is:
//
//	Second() Second // an int64: the Unix second that it falls in
type Millis = event.Millis

// Kind says what happened. [Client.Signal] gives that of a signal. Its method is:
//
//	Signal() Signal // a uint8: the signal's number, or zero for the four below
type Kind = event.Kind

// The kinds of event.
const (
	DriverAvailable Kind = event.DriverAvailable
	DriverBusy      Kind = event.DriverBusy
	RideRequest     Kind = event.RideRequest
	TripCompleted   Kind = event.TripCompleted
)

// ParseCell reads a cell in hex.
func ParseCell(s string) (Cell, error) { return event.ParseCell(s) }
