package local

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/twinsurge/twinsurge/internal/operator"
)

// lockDir makes this process the only supervisor of dir, until it closes the
// file or dies.
func lockDir(dir string) (*os.File, error) {
	f, err := os.OpenFile(filepath.Join(dir, "supervisor.lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Others hold the lock for an instant: to test it, or between fork and exec.
	for range 10 {
		if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return f, nil
		}
		time.Sleep(20 * time.Millisecond)
	}
	f.Close()
	return nil, fmt.Errorf("the cluster in %s %w; 'twinsurge cluster down --dir %[1]s' stops it", dir, errRunning)
}

var errRunning = errors.New("is running already")

// controlAddress is where other processes find the supervisor. Only the
// cluster's owner can read the file, and so know the path.
type controlAddress struct {
	Address string `json:"address"`
	Path    string `json:"path"`
}

func controlPath(dir string) string { return filepath.Join(dir, "supervisor.json") }

func (c *Cluster) serveControl() error {
	calls := rpc.NewServer()
	if err := calls.RegisterName("Cluster", service{c}); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := controlAddress{Address: listener.Addr().String(), Path: "/" + rand.Text()}
	mux := http.NewServeMux()
	mux.Handle(address.Path, calls)
	c.control = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go c.control.Serve(listener)
	return writeJSON(controlPath(c.config.Dir), address)
}

func (c *Cluster) stopControl() {
	if c.control != nil {
		os.Remove(controlPath(c.config.Dir))
		c.control.Close()
	}
}

// service is a Cluster in the form that net/rpc wants.
type service struct{ c *Cluster }

type growth = struct {
	Region string
	Count  int
}

func (s service) Status(_ bool, status *Status) error  { *status = s.c.Status(); return nil }
func (s service) Cut(_ bool, _ *bool) error            { s.c.Cut(); return nil }
func (s service) CutFrom(region string, _ *bool) error { return s.c.CutFrom(region) }
func (s service) Isolate(region string, _ *bool) error { return s.c.Isolate(region) }
func (s service) Heal(_ bool, _ *bool) error           { s.c.Heal(); return nil }
func (s service) Start(name string, _ *bool) error     { return s.c.Start(name) }
func (s service) Kill(name string, _ *bool) error      { return s.c.Kill(name) }
func (s service) Drop(name string, _ *bool) error      { return s.c.drop(name) }
func (s service) Accept(_ bool, _ *bool) error         { return s.c.accept() }
func (s service) Down(_ bool, _ *bool) error           { s.c.Down(); return nil }

func (s service) Grow(g growth, names *[]string) (err error) {
	*names, err = s.c.grow(g.Region, g.Count)
	return err
}

// Remote is the cluster in that directory, whose supervisor is another
// process. Its methods do what those of Cluster do.
type Remote string

var errDown = errors.New("is down")

func (r Remote) call(method string, argument, reply any) error {
	if _, err := os.Stat(layoutPath(string(r))); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds no cluster; 'twinsurge cluster up --dir %[1]s' makes one", r)
	}
	down := fmt.Errorf("the cluster in %s %w; 'twinsurge cluster up --dir %[1]s' resumes it", r, errDown)
	data, err := os.ReadFile(controlPath(string(r)))
	if errors.Is(err, fs.ErrNotExist) {
		return down
	} else if err != nil {
		return err
	}
	var at controlAddress
	if err := json.Unmarshal(data, &at); err != nil {
		return fmt.Errorf("%s: %w", controlPath(string(r)), err)
	}
	client, err := rpc.DialHTTPPath("tcp", at.Address, at.Path)
	if err != nil {
		return down // the supervisor was killed, and left its file behind
	}
	defer client.Close()
	return client.Call("Cluster."+method, argument, reply)
}

// Status also describes a cluster that is down.
func (r Remote) Status() (Status, error) {
	status, err := r.status()
	if !errors.Is(err, errDown) {
		return status, err
	}
	dir, err := filepath.Abs(string(r))
	if err != nil {
		return Status{}, err
	}
	l, err := loadLayout(dir)
	if err != nil {
		return Status{}, err
	}
	return l.status(), nil
}

func (r Remote) Cut() error                  { return r.call("Cut", true, nil) }
func (r Remote) CutFrom(region string) error { return r.call("CutFrom", region, nil) }
func (r Remote) Isolate(region string) error { return r.call("Isolate", region, nil) }
func (r Remote) Heal() error                 { return r.call("Heal", true, nil) }
func (r Remote) Start(name string) error     { return r.call("Start", name, nil) }
func (r Remote) Kill(name string) error      { return r.call("Kill", name, nil) }
func (r Remote) accept() error               { return r.call("Accept", true, nil) }
func (r Remote) drop(name string) error      { return r.call("Drop", name, nil) }

func (r Remote) Add(ctx context.Context, region string, count int, progress operator.Progress) ([]Node, error) {
	return add(ctx, r, region, count, progress)
}

func (r Remote) Remove(ctx context.Context, name string, progress operator.Progress) error {
	return remove(ctx, r, name, progress)
}

// Down returns once the directory is free. It is safe to repeat.
func (r Remote) Down(ctx context.Context) error {
	if _, err := r.Status(); err != nil {
		return err
	}
	return operator.Poll(ctx, nil, func() (string, error) {
		r.call("Down", true, nil) // the supervisor may exit before it answers, so go by the lock
		lock, err := lockDir(string(r))
		if errors.Is(err, errRunning) {
			return "the supervisor is still running", nil
		} else if err != nil {
			return "", err
		}
		defer lock.Close()
		l, err := loadLayout(string(r))
		if err == nil { // the supervisor may have been killed, and its nodes with it
			l.removeMarks(l.Members...)
		}
		return "", err
	})
}

func (r Remote) status() (status Status, err error) {
	err = r.call("Status", true, &status)
	return status, err
}

func (r Remote) grow(region string, count int) (names []string, err error) {
	err = r.call("Grow", growth{region, count}, &names)
	return names, err
}

// Detach runs cmd, which must Launch the cluster in dir, as a supervisor that
// outlives this process. It returns when every node is ready; on failure it
// leaves nothing running.
func Detach(ctx context.Context, dir string, cmd *exec.Cmd) error {
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o755); err != nil {
		return err
	}
	lock, err := lockDir(dir)
	if err != nil {
		return err
	}
	lock.Close()

	log := filepath.Join(dir, "logs", "supervisor.log")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	p, err := startProcess(cmd, log)
	if err != nil {
		return err
	}
	err = operator.Poll(ctx, nil, func() (string, error) {
		if _, err := Remote(dir).status(); err == nil {
			return "", nil
		} else if p.running() {
			return "the supervisor is starting", nil
		}
		return "", fmt.Errorf("the supervisor has exited; %s ends:\n%s", log, tail(log, 20))
	})
	if err == nil {
		err = waitReady(ctx, Remote(dir), nil)
	}
	if err != nil {
		p.terminate()
	}
	return err
}
