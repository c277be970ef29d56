package registry

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"net/rpc"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"github.com/twinsurge/twinsurge/internal/platform/children"
	"github.com/twinsurge/twinsurge/internal/timing"
)

// Host is where a node runs its etcd member.
type Host struct {
	Name              string
	Dir               string // emptied at every start
	Listen, Advertise string
	TLS               TLSFiles
	// Addresses has the last known IP addresses of the other members' host names. It may be nil.
	Addresses map[string][]netip.Addr
}

// URL is where other members reach this one.
func (h Host) URL() string { return h.url(h.Advertise).String() }

func (h Host) url(addr string) *url.URL {
	if h.TLS != (TLSFiles{}) {
		return &url.URL{Scheme: "https", Host: addr}
	}
	return &url.URL{Scheme: "http", Host: addr}
}

// Embedded is an etcd member that this node runs. It has no client port, and
// its Raft leader is the planner, so an idle region commits nothing.
//
// It is a child process (member.go), because etcd maps its database into memory and
// panics over what it can't read or write: no handler in this process could survive that.
//
// A member never restarts. Each begins on an empty directory under a new ID, so
// it needs no fsync, and no old or damaged disk can make it vote twice.
type Embedded struct {
	id      uint64
	dir     string
	process *os.Process
	client  *rpc.Client
	life    context.Context // ends, with the cause, once the process has
}

// Found starts a cluster of one. The token must never have been used before.
func Found(h Host, token string, logger *slog.Logger) (*Embedded, error) {
	return launch(start{Host: h, Peers: map[string]string{h.Name: h.URL()}, Token: token}, logger)
}

// Join starts a member that the leader has just added, as a learner.
func Join(h Host, peers map[string]string, logger *slog.Logger) (*Embedded, error) {
	return launch(start{Host: h, Peers: peers}, logger)
}

// pipes joins a process's input and output.
type pipes struct {
	io.Reader
	io.WriteCloser
}

func launch(s start, logger *slog.Logger) (*Embedded, error) {
	program, err := ownProgram()
	if err = errors.Join(err, os.RemoveAll(s.Dir)); err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{Path: program, Args: []string{memberName, s.Name}, Env: append(os.Environ(), "GOMAXPROCS=1")}
	calls, errIn := cmd.StdinPipe()
	replies, errOut := cmd.StdoutPipe()
	log, errLog := cmd.StderrPipe()
	if err := errors.Join(errIn, errOut, errLog); err != nil {
		return nil, err
	}
	if err := children.StartRelaxed(cmd, timerSlack); err != nil {
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	life, end := context.WithCancelCause(context.Background())
	e := &Embedded{dir: s.Dir, process: cmd.Process, client: rpc.NewClient(pipes{replies, calls}), life: life}
	go func() {
		reason := relayLog(log, logger)
		end(fmt.Errorf("etcd ended (%v): %s", cmd.Wait(), reason))
	}()
	if e.id, err = call[uint64](context.Background(), e, "Start", s); err != nil {
		e.kill()
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	return e, nil
}

// ownProgram returns a path to the running program: on Linux, even if an upgrade has since replaced the file.
func ownProgram() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// relayLog passes a member's errors on for debugging: etcd logs some at every start
// and stop. It returns the panic or the first line of a crash, or else the last that was logged.
func relayLog(log io.Reader, logger *slog.Logger) (reason string) {
	for lines := bufio.NewReader(log); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return reason
		}
		if line = strings.TrimSpace(line); reason == "" || strings.HasPrefix(reason, logPrefix) || strings.HasPrefix(line, "panic: ") {
			reason = line
		}
		logger.Debug(line)
	}
}

// call calls a method of member.
func call[R any](ctx context.Context, e *Embedded, method string, argument any) (R, error) {
	var reply, zero R
	done := make(chan error, 1)
	go func() { done <- e.client.Call("Member."+method, argument, &reply) }() // even sending blocks, if the member is frozen
	select {
	case err := <-done:
		if _, answered := errors.AsType[rpc.ServerError](err); err == nil || answered {
			return reply, err
		}
		_ = e.process.Kill() // the pipe is broken, so it has ended or is of no use
		<-e.life.Done()
		return zero, context.Cause(e.life)
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// ID is this member's.
func (e *Embedded) ID() uint64 { return e.id }

// Lead implements Registry.
func (e *Embedded) Lead(ctx context.Context, lead func(context.Context, *Term)) error {
	if err := e.await(ctx, true); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = e.await(ctx, false) // whatever the reason, the term is over
		cancel()
	}()
	lead(ctx, &Term{store: e, compact: true})
	return nil
}

// await returns once this member is, or is not, the leader. Its calls show the member that this process is running.
func (e *Embedded) await(ctx context.Context, leading bool) error {
	for now := !leading; now != leading; {
		var err error
		if now, err = call[bool](ctx, e, "Watch", now); err != nil {
			return err
		}
	}
	return nil
}

func (e *Embedded) claim(ctx context.Context, name string) (claimed, error) {
	return call[claimed](ctx, e, "Claim", name)
}

func (e *Embedded) save(ctx context.Context, s saving) (bool, error) {
	return call[bool](ctx, e, "Save", s)
}

// Close hands over the lead and stops. It does not wait long for an etcd that has lost its peers.
func (e *Embedded) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), timing.Silence) // by when Raft has given a handover up
	defer cancel()
	_, _ = call[none](ctx, e, "HandOver", none{})
	e.kill()
}

func (e *Embedded) kill() {
	_ = e.process.Kill() // fails only if it has ended
	<-e.life.Done()
	_ = os.RemoveAll(e.dir) // the next start tries again
}
