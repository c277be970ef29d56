package world

import (
	"context"
	"fmt"
	"log/slog"
)

// Note adds a line to the transcript.
func (w *World) Note(format string, args ...any) {
	if w.Transcript != nil {
		fmt.Fprintf(w.Transcript, "%8.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// logHandler counts an actor's log lines, and copies them to the transcript.
type logHandler struct{ env *env }

func (h logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return h.env.Alive() && (level >= slog.LevelInfo || h.env.world.Transcript != nil)
}

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	w, self := h.env.world, h.env.self
	if r.Level >= slog.LevelInfo {
		if w.Reached["log: "+r.Message]++; w.OnLog != nil {
			w.OnLog(self, r)
		}
	}
	if w.Transcript != nil {
		line := r.Message
		for attr := range r.Attrs {
			line += fmt.Sprintf(" %s=%v", attr.Key, attr.Value.Resolve())
		}
		w.Note("%s/%d.%d %s", self.Node, self.Service, self.Shard, line)
	}
	return nil
}

func (h logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h logHandler) WithGroup(string) slog.Handler      { return h }
