package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/connector/trace"
)

// sendAgain returns a command that gives the file's records the identities that this one gave them, even if the file changes meanwhile.
func sendAgain(command []string, flags *pflag.FlagSet, load trace.Load, result trace.Result) string {
	words := slices.Clone(command)
	if load.Replay && !flags.Changed("start") {
		words = append(words, "--start", load.Start.Format(time.RFC3339Nano))
	}
	if byPlace := load.Mapping.Identity == nil || load.Replay; byPlace && load.Source == "" {
		words = append(words, "--source", result.Source)
	}
	for i, word := range words {
		if strings.HasPrefix(word, "--token=") {
			words[i] = `--token="$TWINSURGE_TOKEN"`
		} else if i > 0 && words[i-1] == "--token" {
			words[i] = `"$TWINSURGE_TOKEN"`
		} else if !plainWord.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

// plainWord matches what a shell needs no quotes for.
var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// adviseSender says what a send that has failed has stored, and how to finish it.
func adviseSender(err error, survey trace.Survey, result trace.Result, again string) string {
	stored := "nothing was sent"
	if result.Began {
		stored = fmt.Sprintf("%d of %d events are known to be stored, under the source %s", result.Events, survey.Events, result.Source)
	}
	switch _, refused := errors.AsType[*trace.Refused](err); {
	case refused:
		return fmt.Sprintf("%s. To finish, and list the records that are refused, run:\n  %s --dead-letters dead-letters.ndjson", stored, again)
	case errors.Is(err, trace.ErrChanged):
		return fmt.Sprintf("%s, and no changed record was sent. To finish, put the file back as it was, and run:\n  %s", stored, again)
	case !result.Began && client.ReasonOf(err) == client.Forbidden:
		return stored + ". The token must admit the file's own source, even under an identity: issue one that also has --source-prefix " + trace.DigestSource +
			", or if the file has never been sent, give it a --source that this one admits, and keep to that"
	case !result.Began, client.ReasonOf(err) == client.IdentityReused:
		return stored
	}
	return fmt.Sprintf("%s. To finish, run:\n  %s", stored, again)
}
