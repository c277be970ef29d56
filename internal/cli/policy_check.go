package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/uber/h3-go/v4"

	apiv1 "github.com/twinsurge/twinsurge/api/v1"
	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
	"github.com/twinsurge/twinsurge/internal/event/grid"
	"github.com/twinsurge/twinsurge/internal/policy/register"
	"github.com/twinsurge/twinsurge/internal/policy/rule"
	"github.com/twinsurge/twinsurge/internal/settings"
)

const (
	maxCheckedCells = 200_000
	shownChanges    = 20
)

func newPolicyCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Show what a policy would do to the present prices, without applying it",
		Long: `Reads a file as 'policy put' does, fails if it has a mistake, and names any rule that
can never match. With --area, it then prices those cells by the file's rules, the caps in
force and their present windows, and shows the largest changes. It goes by the rules and arms
that match now. With --json it lists every cell that would change or fail.`,
		Example: `  twinsurge policy check policy.json --area 40.75,-73.99,3km --dir /tmp/surge`,
		Args:    cobra.ExactArgs(1),
	}
	name := productFlag(cmd)
	areas := cmd.Flags().StringArray("area", nil, "an H3 cell, or a circle as LAT,LNG,RADIUS in m or km; repeat for more")
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		policy, _, err := readPolicy(cmd, args[0])
		if err != nil {
			return err
		}
		book, err := bookFor(ctx, c, policy)
		if err != nil {
			return err
		}
		book = book.At(event.Millis(time.Now().UnixMilli()))
		warnOfHiddenRules(cmd.ErrOrStderr(), policy.Rules)
		cells, err := cellsOf(*areas, c.Resolution())
		if err != nil {
			return err
		}
		product, err := c.Product(*name)
		if err != nil {
			return err
		}
		for i := range cells {
			cells[i] = cells[i].For(product)
		}
		effect, err := tryPolicy(ctx, c, book, cells)
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), effect)
		}
		effect.print(cmd.OutOrStdout())
		return nil
	})
}

// bookFor returns what the nodes would price by.
func bookFor(ctx context.Context, c *client.Client, policy *apiv1.Policy) (*rule.Book, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	cluster, err := settings.Default().With(status.Settings)
	if err != nil {
		return nil, err
	}
	caps, err := c.Caps(ctx)
	if err != nil {
		return nil, err
	}
	declared, err := c.FreshGrid(ctx)
	if err != nil {
		return nil, err
	}
	cluster.Products = declared.Products // in the order of their numbers
	cluster.Signals = declared.Signals
	return register.Book(policy, caps, cluster.ForPolicy())
}

// cellsOf returns all the cells in some areas.
func cellsOf(given []string, resolution int) (cells []client.Cell, _ error) {
	areas, err := parseAreas(given, resolution)
	if err != nil {
		return nil, err
	}
	for _, text := range areas {
		area, err := event.ParseCell(text)
		if err != nil {
			return nil, fmt.Errorf("--area: %w", err)
		}
		finer := resolution - area.Resolution()
		if finer < 0 {
			return nil, fmt.Errorf("--area %v is finer than the cluster's cells: try %v", area, area.Parent(resolution))
		} else if float64(len(cells))+math.Pow(7, float64(finer)) > maxCheckedCells {
			return nil, fmt.Errorf("the areas hold more than %d cells: check a part at a time", maxCheckedCells)
		}
		for _, cell := range h3.Cell(area).Children(resolution) {
			cells = append(cells, client.Cell(cell))
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells), nil
}

// policyEffect counts cells by what a policy would do to them.
type policyEffect struct {
	Cells   int `json:"cells"`
	Rise    int `json:"rise"`
	Fall    int `json:"fall"`
	Fail    int `json:"fail"`
	Unread  int `json:"unread"`  // their multipliers couldn't be had
	Partial int `json:"partial"` // their windows may lack the other region's events

	Changes []priceChange `json:"changes"` // the largest first
}

type priceChange struct {
	Cell       string  `json:"cell"`
	Multiplier float64 `json:"multiplier"`
	Toward     float64 `json:"toward"`
	Failure    string  `json:"failure,omitempty"`
}

func (c priceChange) size() float64 { return math.Round(100 * math.Abs(c.Toward-c.Multiplier)) }

func tryPolicy(ctx context.Context, c *client.Client, book *rule.Book, cells []client.Cell) (*policyEffect, error) {
	e := &policyEffect{Cells: len(cells), Changes: []priceChange{}}
	for part := range slices.Chunk(cells, 1000) { // so that a cell's windows and price are of much the same moment
		readings, err := readAround(ctx, c, book, part)
		if err != nil {
			return nil, err
		}
		prices, err := c.Multipliers(ctx, part)
		if err != nil {
			return nil, err
		}
		for i, cell := range part {
			e.add(book.For(cell), readings[cell], meanAround(book, cell, readings), prices[i])
		}
	}
	slices.SortStableFunc(e.Changes, func(a, b priceChange) int { return cmp.Compare(b.size(), a.size()) })
	return e, nil
}

// readAround returns the windows of some cells, and of the neighbours of those that are smoothed.
func readAround(ctx context.Context, c *client.Client, book *rule.Book, cells []client.Cell) (map[client.Cell]*apiv1.Cell, error) {
	readings := map[client.Cell]*apiv1.Cell{}
	for _, cell := range cells {
		if readings[cell] = nil; book.For(cell).Smoothing != 0 {
			for neighbour := range grid.Neighbours(cell) {
				readings[neighbour] = nil
			}
		}
	}
	for part := range slices.Chunk(slices.Collect(maps.Keys(readings)), 1000) {
		read, err := c.Cells(ctx, part, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		for i, cell := range part {
			readings[cell] = read[i]
		}
	}
	return readings, nil
}

// meanAround takes a neighbour whose target fails to be at par.
func meanAround(book *rule.Book, cell client.Cell, readings map[client.Cell]*apiv1.Cell) rule.Mean {
	if book.For(cell).Smoothing == 0 { // so they were not read
		return rule.MeanOf(rule.Par, 1)
	}
	var sum rule.Hundredths
	for neighbour := range grid.Neighbours(cell) {
		terms := book.For(neighbour)
		own := terms.Own(inputsOf(terms.Rule, readings[neighbour]))
		if own == rule.Failed {
			own = rule.Par
		}
		sum += own
	}
	return rule.MeanOf(sum, grid.Count(cell))
}

func inputsOf(by *rule.Rule, reading *apiv1.Cell) *rule.Inputs {
	in := &rule.Inputs{FreeDrivers: uint32(reading.GetFreeDrivers())}
	for w, window := range reading.GetWindows() {
		in.Drivers[w], in.Riders[w] = uint32(window.Drivers), uint32(window.Riders)
		in.Requests[w], in.Trips[w] = window.Counts.GetRideRequest(), window.Counts.GetTripCompleted()
	}
	for i := 0; by.Formula != nil && i < len(by.Formula.Signals); i++ {
		v, signal, _ := rule.ParseSignalVariable(by.Formula.Signals[i].Name)
		w := reading.Windows[v.Window].Signals[signal]
		in.Signals = append(in.Signals, v.From(int64(w.GetCount()), w.GetSum(), int64(w.GetDistinct()), int64(w.GetLast())))
	}
	return in
}

func (e *policyEffect) add(terms rule.Terms, reading *apiv1.Cell, neighbours rule.Mean, now client.Price) {
	price, err := rule.HundredthsOf(now.GetMultiplier())
	if now.Err != nil || err != nil {
		e.Unread++
		return
	}
	in := inputsOf(terms.Rule, reading)
	target, _ := terms.Target(terms.Own(in), neighbours)
	goal := terms.Goal(price, target)
	change := priceChange{Cell: reading.Cell, Multiplier: price.Float(), Toward: goal.Float()}
	if target == rule.Failed {
		_, err := terms.Formula.Eval(*in)
		e.Fail, change.Failure = e.Fail+1, err.Error()
	}
	if goal > price {
		e.Rise++
	} else if goal < price {
		e.Fall++
	}
	if reading.Partial {
		e.Partial++
	}
	if goal != price || target == rule.Failed {
		e.Changes = append(e.Changes, change)
	}
}

func (e *policyEffect) print(out io.Writer) {
	if e.Cells == 0 {
		fmt.Fprintln(out, "The policy is valid. Give --area to see what it would do there.")
		return
	}
	fmt.Fprintf(out, "The policy is valid. Of %d cells, %d would rise and %d would fall. The target fails for %d.\n", e.Cells, e.Rise, e.Fall, e.Fail)
	if e.Unread+e.Partial > 0 {
		fmt.Fprintf(out, "%d are left out, since their multipliers can't be read now, and the windows of %d are partial.\n", e.Unread, e.Partial)
	}
	if len(e.Changes) == 0 {
		return
	}
	t := newTable(out, "CELL", "NOW", "TOWARD", "FAILURE")
	for _, c := range e.Changes[:min(len(e.Changes), shownChanges)] {
		t.row(c.Cell, rule.Show(c.Multiplier), rule.Show(c.Toward), cmp.Or(c.Failure, "-"))
	}
	t.flush()
	if more := len(e.Changes) - shownChanges; more > 0 {
		fmt.Fprintf(out, "and %d more, which --json lists\n", more)
	}
}
