//go:build spin

package models

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/models/recovery"
)

// No one search can afford every budget at once, so each spends on something else.
var (
	twoEvents      = recovery.Bounds{Logs: 1, Commits: 2, Copies: 1, Stops: 1}
	eventAndMove   = recovery.Bounds{Logs: 1, Commits: 1, Copies: 1, Stops: 1, Moves: 1}
	oldTerms       = recovery.Bounds{Logs: 1, Copies: 1, Stops: 2, Moves: 1}
	inTurn         = recovery.Bounds{Logs: 1, Stops: 2, Moves: 2}
	witnessed      = recovery.Bounds{Logs: 1, Witness: true, Stops: 2, Moves: 1}
	witnessedCopy  = recovery.Bounds{Logs: 1, Witness: true, Copies: 1, Stops: 1, Moves: 1}
	witnessedLives = recovery.Bounds{Logs: 1, Witness: true, Copies: 1, Stops: 2}
	twoLogs        = recovery.Bounds{Logs: 2, Commits: 1, Copies: 1, Stops: 1, Moves: 1}
	twoWitnessed   = recovery.Bounds{Logs: 2, Witness: true, Stops: 1, Moves: 1}

	twoEventsTwice = recovery.Bounds{Logs: 1, Commits: 2, Copies: 1, Stops: 2}
	threeStops     = recovery.Bounds{Logs: 1, Stops: 3, Moves: 2}
)

// recoveryHolds has each search, and the useful outcomes that it must reach.
var recoveryHolds = map[recovery.Bounds][]string{
	twoEvents:      {"a crash needs no twin", "old disks are refused", "an abandon needs no rebuild", "a resumed log is admitted"},
	eventAndMove:   nil,
	oldTerms:       {"dormant twins admit each other"},
	inTurn:         {"takeovers in turn"},
	witnessed:      {"a witnessed death needs no operator"},
	witnessedCopy:  nil,
	witnessedLives: nil,
	twoLogs:        nil,
	twoWitnessed:   nil,
}

var recoveryHoldsAtDepth = []recovery.Bounds{
	twoEventsTwice,
	threeStops,
	{Logs: 1, Copies: 1, Stops: 3},
	{Logs: 1, Stops: 2, Moves: 3},
	{Logs: 1, Commits: 2, Copies: 1, Stops: 1, Moves: 1},
	{Logs: 1, Witness: true, Stops: 1, Moves: 3},
	{Logs: 1, Witness: true, Commits: 1, Copies: 1, Stops: 1, Moves: 1},
	{Logs: 2, Witness: true, Commits: 1, Copies: 1, Stops: 1},
}

// recoveryFlaws has each safeguard or assumption that can be taken out, under bounds that reach the fault.
var recoveryFlaws = map[recovery.Bounds]string{
	twoEvents: `ANY_DISK OLD_MARK LONG_FREEZE ONE_VOTER ANY_LIFE_MARK NO_DORMANCY ANY_POSITION OWN_TIME RANGE_READS_ON
		NO_PASS_OVER RESUME_VOUCHES RESUME_MINORITY FALSE_LATEST SLOW_RESUME`,
	eventAndMove:   `OWN_EVENTS_ONLY RIVAL_RUNS_ON OLD_DISKS_IN_ORDER`,
	oldTerms:       `NO_WAIT NO_REBUILD_WAIT NAME_TWICE NO_RENEWAL SHORT_RENEWAL`,
	inTurn:         `MARKS_UNMUTE NO_AFTER FLOOR_UNRECORDED RAISE_ON_RECORD RESUME_TAKEN_OVER`,
	witnessed:      `BORROW_NEWCOMER SEEMS_DEAD`,
	witnessedCopy:  `BOUND_VOUCHES DORMANT_SUPPORTS WITNESS_ANY_LIFE`,
	witnessedLives: `RENEWAL_UNHEARD`,
	twoWitnessed:   `ONE_LOG_OUT`,
	twoEventsTwice: `ANY_LIFE NEVER_OUTDATED EARLY_TIME OVERRIDE_FORGOTTEN`,
	threeStops:     `SLOW_CLOCK`,

	{Logs: 1, Copies: 1, Stops: 3}:               `STALE_REQUEST`,
	{Logs: 1, Witness: true, Stops: 1, Moves: 4}: `EARLY_HANDOVER`,
	{Logs: 1, Stops: 2, Moves: 3}:                `REPEAT_RAISES`,
	{Logs: 1, Witness: true, Stops: 1, Moves: 3}: `EQUAL_STRIDES`,
}

func TestRecoveryHolds(t *testing.T) {
	searches := slices.Collect(maps.Keys(recoveryHolds))
	if *deep {
		searches = append(searches, recoveryHoldsAtDepth...)
	}
	for _, bounds := range searches {
		t.Run(bounds.String(), func(t *testing.T) {
			t.Parallel()
			result := recovery.Search(bounds, "")
			if result.Violation != "" {
				t.Fatal(describe(result))
			}
			for _, goal := range recoveryHolds[bounds] {
				if !result.Reached[goal] {
					t.Errorf("never reached: %s", goal)
				}
			}
			t.Log(bounds, "has", result.States, "states")
		})
	}
}

func TestEachRuleOfRecoveryIsNeeded(t *testing.T) {
	for bounds, flaws := range recoveryFlaws {
		for flaw := range strings.FieldsSeq(flaws) {
			t.Run(flaw, func(t *testing.T) {
				t.Parallel()
				result := recovery.Search(bounds, flaw)
				if result.Violation == "" {
					t.Fatal("the model holds without it")
				}
				t.Log(describe(result))
			})
		}
	}
}

func describe(r recovery.Result) string { return r.Violation + ":\n" + strings.Join(r.Trace, "\n") }
