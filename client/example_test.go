package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/twinsurge/twinsurge/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{URLs: []string{exampleURL()}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	cell, _ := client.ParseCell("892a100d2c3ffff")
	now := client.Millis(time.Now().UnixMilli())
	receipt, err := c.NewProducer(client.ProducerConfig{}).Produce(ctx,
		client.Event{Time: now, Cell: cell, Kind: client.RideRequest, Actor: 42})
	if err != nil {
		log.Fatal(err)
	}
	ack, err := receipt.Wait(ctx)
	if err != nil {
		log.Fatal(err)
	}

	// The ack's commit time makes the read wait for the event.
	answer, err := c.Cell(ctx, cell, client.ReadOptions{MinWatermark: ack.Commit})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer.Totals.RideRequest, "request")
	// Output: 1 request
}

// A sender that reads from a log of its own can use its offsets as seqs. After
// a crash it starts again from any earlier offset, and nothing counts twice.
func ExampleClient_Send() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{URLs: []string{exampleURL()}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	cell, _ := client.ParseCell("892a100d2c3ffff")
	trip := client.Event{Time: client.Millis(time.Now().UnixMilli()), Cell: cell, Kind: client.TripCompleted, FareCents: 1250}
	var ack client.Ack
	for range 2 {
		if ack, err = c.Send(ctx, client.Batch{Source: "trips-7", FirstSeq: 1200, Events: []client.Event{trip}}); err != nil {
			log.Fatal(err)
		}
	}
	answer, err := c.Cell(ctx, cell, client.ReadOptions{MinWatermark: ack.Commit})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer.Totals.FareCents, "cents")
	// Output: 1250 cents
}

func ExampleClient_Watch() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{URLs: []string{"https://east-1.example:7600"}, Token: "secret"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	cell, _ := client.ParseCell("892a100d2c3ffff")
	for m, err := range c.Watch(ctx, cell.Zone()) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %.2f× (epoch %d, version %d)\n", m.Cell, m.Multiplier, m.Epoch, m.Version)
	}
}
