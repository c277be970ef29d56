//go:build planted

package planted

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

const maxSeeds = "1000"

const varied, experiments = "250000000", "375000000"

// firstSeeds has where to begin for a bug that takes caps, policies or products.
var firstSeeds = map[string]string{
	"a late copy of a policy is stored again":                varied,
	"a product goes by the rules and caps of all":            varied,
	"a read doesn't wait for an arm's lower max":             experiments,
	"a zone's new owner doesn't say which policy it follows": experiments,
}

// scenarios has the script that must catch a bug which random seeds seldom reach.
var scenarios = map[string]string{
	"voting on an old disk":                                       "AnOldDiskElectsNoVoterThatWasCutOff",
	"identities forgotten during a cut":                           "CutOutlastsTheAgeOfABlockOfIdentities",
	"a deposed leader keeps its proposals' identities":            "ALeaderThatReturnsStoresWhatItCouldNotCommit",
	"a zone is handed over before its publishers stop":            "ZoneMovesOnlyOnceAPublisherThatIsCutOffHasStopped",
	"a zone overtakes its last price":                             "AZoneWaitsForLastPricesThatWereLost",
	"a publisher that trails keeps its prices":                    "APublisherThatIsShortOfCPULosesItsPrices",
	"a log that has forgotten what its twin holds goes unnoticed": "WhatTheTwinHoldsComesBackAfterAnOverride",
	"an added log takes events before it is counted":              "AnAddedLogTakesNothingUntilItIsCounted",
	"the ranges aren't told of an added log":                      "AnAddedLogTakesNothingUntilItIsCounted",
	"a region is rebuilt from a strayed copy":                     "ARestoreWithAnOverrideCountsNoResendTwice",
	"strayed copies vouch for each other":                         "RangesWithOnlyStrayedCopiesGiveNoResendTwice",
	"digests that differ go unnoticed":                            "RangesThatCountWhatNoLogHoldsAreFound",
	"a log starts over before its twin has all of it":             "ARebuildInPlaceWaitsForWhatIsOnItsWay",
	"a lease has no margin for drift":                             "ALeaseEndsBeforeALogWithAFastClockExpiresIt",
	"a lease trusts the monotonic clock alone":                    "ALeaseEndsWhileItsMachineIsSuspended",
	"a checkpoint leaves out the neighbours' targets":             "ASmoothedPriceRestsThroughARestartOfEveryNode",
	"the log takes a deposed holder's step":                       "AFormerHoldersStepsAreFencedOff",
	"the log takes a step however long it was on its way":         "AStepThatWasLongOnItsWayIsNotCommitted",
	"a lease trusts a clock that was set back":                    "ALeaseEndsIfTheClockIsSetBackDuringASuspension",
	"a cell isn't woken by its neighbours":                        "SmoothingAtTheEdgeOfARegion",
	"a claim leaves the other region's prices in place":           "AZoneComesHomeAfterATakeoverWithTheTakersPrices",

	"a region that was down publishes at once":   "ARegionThatWasDownGivesNoPriceUntilItHearsItsTwin",
	"a read isn't confirmed":                     "APausedMachineGivesNoOldEpoch",
	"a bound region confirms its own reads":      "APausedRegionGivesNoOldEpoch",
	"a confirmation leaves out the twin's zones": "ARegionThatWakesToAConfirmationAloneGivesNoOldEpoch",

	"a read uses a round from before it":                "APausedMachineGivesNoOldEpoch",
	"a minority renews a confirmation":                  "AVoterThatWasPausedDuringACapGivesNoPriceAboveIt",
	"a lease that moves outdates no confirmation":       "AHolderThatWakesToProbesAloneGivesNoOldEpoch",
	"a cap outdates no confirmation":                    "ARegionThatWasPausedJustAfterACapGivesNoPriceAboveIt",
	"a takeover outdates no confirmation of the twin's": "ARegionThatWakesToProbesAloneGivesNoOldEpoch",
	"a bound region renews its own confirmations":       "ARegionThatWakesToProbesAloneGivesNoOldEpoch",
	"any answer of the witness renews a confirmation":   "ARegionThatWakesToProbesAloneGivesNoOldEpoch",

	"a handover's grant overlooks the last step":          "ASuccessorThatTrailsWaitsForTheLastStep",
	"a new holder doesn't read as far as its grant":       "ASuccessorThatTrailsWaitsForTheLastStep",
	"a relay answers from what it last heard of the caps": "RelaysOfTheCapsHideNoCap",

	"a checkpoint doesn't note the step that its holder took early": "APriceFromAfterTheBackupDoesNotReturnInACheckpoint",

	"ack before fsync":                        "APowerCutInACutLosesNothing",
	"a new life opens at once":                "AnOverrideInACutCommitsPastEveryWatermark",
	"every election continues the life":       "AbandonedNodesThatReturnApartAcknowledgeNothing",
	"a life never lapses":                     "ARegionThatCannotProveItsHistoryInACutWaitsToBeResumed",
	"a crash ends the life":                   "ARegionThatCrashesInACutTakesEventsAgain",
	"a majority of pledges is enough":         "TheTwinIsNoSubstituteForTheOnlyDiskThatHasEverything",
	"a mark isn't compared with the disk":     "TheTwinIsNoSubstituteForTheOnlyDiskThatHasEverything",
	"an override doesn't outwait the marks":   "AnOverrideInACutCommitsPastEveryWatermark",
	"a lone survivor is admitted":             "AnOverrideInACutCommitsPastEveryWatermark",
	"a minority can be resumed":               "EventsAcknowledgedAfterAnOverrideInACutAreKept",
	"a new life opens behind the twin's time": "EventsAcknowledgedAfterAnOverrideInACutAreKept",
	"a resumed log vouches for its disks":     "OldDisksVouchForNoPricesUntilTheyHearTheTwin",

	"a lease outlasts the region's support":         "ASilentRegionIsTakenOverAndGetsItsZonesBack",
	"support trusts the monotonic clock alone":      "ASilentRegionIsTakenOverAndGetsItsZonesBack",
	"the witness's support comes without its zones": "TheWitnessTellsARegionThatItWasTakenOver",
	"a new witness supports a region at once":       "ANewWitnessSupportsNobodyUnheard",
	"a fenced region is supported again":            "AFencedRegionGetsNoSupportUntilTheOutcomeIsKnown",
	"the witness fences an exempt region":           "EitherSupporterAloneHoldsOffATakeover",
	"a region takes over an exempt twin":            "EitherSupporterAloneHoldsOffATakeover",
	"a region never asks to be exempt":              "TheWitnessAndTheLinkMayFailInTurn",
	"a rebuild leaves the survivor without support": "TheSurvivorGoesOnPricingThroughARebuild",
	"zones go home with no hold-down":               "ZonesStayWithTheSurvivorWhileTheirHomeFlaps",
}

// It runs beside TestChaosCatches, and gives way to it, as its own clock is simulated.
func TestSimulatorCatches(t *testing.T) {
	t.Parallel()
	for _, bug := range Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			words := `\b` + bug.Symptom // or "checkpoint_lost:" in a status would pass for a loss
			symptom := `seed \d+: .*?` + words + `.*`
			cmd := exec.CommandContext(t.Context(), "nice", "-n", "19", "go", "test", "-overlay", overlay(t, bug.edits()...), "-vet=off", "-count=1", "-timeout=20m",
				"../sim", "-run", "^Test"+cmp.Or(scenarios[bug.Name], "Seeds")+"$", "-first", cmp.Or(firstSeeds[bug.Name], "1"), "-seeds", maxSeeds, "-until", `^.*`+words) // in the first line, as symptom has it
			cmd.Env = append(os.Environ(), "GOGC=800")
			out, _ := cmd.CombinedOutput()
			caught := regexp.MustCompile(symptom).Find(out)
			if script, scripted := scenarios[bug.Name]; caught == nil && scripted {
				t.Fatalf("not caught by Test%s, with the seeds that it names:\n%.4000s", script, out)
			} else if caught == nil {
				t.Fatalf("not caught in %s random seeds:\n%.4000s", maxSeeds, out)
			}
			t.Logf("%.200s", caught)
		})
	}
}

func TestPackagesCatch(t *testing.T) {
	for _, bug := range PackageBugs {
		t.Run(bug.Name, func(t *testing.T) {
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay(t, bug.edits()...), "-vet=off", "-count=1", "../../"+bug.Package, "-run", bug.Tests).CombinedOutput()
			caught := regexp.MustCompile(bug.Symptom).Find(out)
			if caught == nil {
				t.Fatalf("not caught:\n%.4000s", out)
			}
			t.Logf("%.200s", caught)
		})
	}
}

// overlay returns the file that has the compiler see the bugs, each in a file of its own.
func overlay(t *testing.T, bugs ...Bug) string {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	edits, index := map[string]string{}, filepath.Join(t.TempDir(), "overlay.json")
	for _, bug := range bugs {
		original, source, err := plant(bug)
		must(err)
		edits[original] = filepath.Join(t.TempDir(), "edited.go")
		must(os.WriteFile(edits[original], []byte(source), 0o644))
	}
	replace, err := json.Marshal(map[string]any{"Replace": edits})
	must(err)
	must(os.WriteFile(index, replace, 0o644))
	return index
}
