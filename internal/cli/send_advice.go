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
func sendAgain(command []string, flags *pflag.FlagSet, load trace.Load, result trace.Result, more ...string) string {
	var words []string
	if load.Replay && !flags.Changed("start") {
		words = append(words, "--start", load.Start.Format(time.RFC3339Nano))
	}
	if byPlace := load.Mapping.Identity == nil || load.Replay; byPlace && load.Source == "" {
		words = append(words, "--source", result.Source)
	}
	return withFlags(command, flags, append(words, more...)...)
}

// withFlags returns a command for a shell, with more flags after those that it has.
func withFlags(command []string, flags *pflag.FlagSet, more ...string) string {
	end := len(command)
	if before := flags.ArgsLenAtDash(); before >= 0 { // what follows -- is never a flag
		end -= 1 + flags.NArg() - before
	}
	words := slices.Concat(command[:end], more, command[end:])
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
func adviseSender(err error, survey trace.Survey, result trace.Result, again func(more ...string) string) string {
	stored := "nothing was sent"
	if result.Began {
		stored = fmt.Sprintf("%d of %d events are known to be stored, under the source %s", result.Events, survey.Events, result.Source)
	}
	switch _, refused := errors.AsType[*trace.Refused](err); {
	case refused:
		return fmt.Sprintf("%s. To finish, and list the records that are refused, run:\n  %s", stored, again("--dead-letters", "dead-letters.ndjson"))
	case errors.Is(err, trace.ErrChanged):
		return fmt.Sprintf("%s, and no changed record was sent. To finish, put the file back as it was, and run:\n  %s", stored, again())
	case !result.Began && client.ReasonOf(err) == client.Forbidden:
		return stored + ". The token must admit the file's own source, even under an identity: issue one that also has --source-prefix " + trace.DigestSource +
			", or if the file has never been sent, give it a --source that this one admits, and keep to that"
	case !result.Began, client.ReasonOf(err) == client.IdentityReused:
		return stored
	}
	return fmt.Sprintf("%s. To finish, run:\n  %s", stored, again())
}

// adviseOnRepeats gives the ways on for a file that shares records with another.
func adviseOnRepeats(command []string, flags *pflag.FlagSet, load trace.Load, repeated *trace.Repeated) string {
	const (
		unchanged = "If this is that file, with lines added at its end or mended in their places,"
		otherwise = "If its lines have moved, send only the new ones, as a file of their own. If they are separate events that look the same, add --allow-repeats"
	)
	if repeated.Source == "" || load.Mapping.Identity != nil && !load.Replay {
		return unchanged + " send it with the --source and the mapping that it had. " + otherwise
	}
	return fmt.Sprintf("%s run:\n  %s\n%s", unchanged, withFlags(command, flags, "--source", repeated.Source), otherwise)
}
