package local

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// process is one run of a node. A nil process is one that isn't running.
type process struct {
	cmd    *exec.Cmd
	exited chan struct{} // closed once it has been reaped
}

// startProcess runs cmd with its output appended to a file.
func startProcess(cmd *exec.Cmd, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log

	p := &process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel's "parent death" is that of the thread that forked.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			cmd.Wait() // how it ended is in cmd.ProcessState
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) running() bool { return !p.exitsWithin(0) }

func (p *process) succeeded() bool { return p != nil && !p.running() && p.cmd.ProcessState.Success() }

func (p *process) exitsWithin(d time.Duration) bool {
	if p == nil {
		return true
	}
	select {
	case <-p.exited:
		return true
	default:
	}
	select {
	case <-p.exited:
		return true
	case <-time.After(d):
		return false
	}
}

// kill ends the process as a crash would, and waits until it is gone.
func (p *process) kill() {
	if p != nil {
		p.cmd.Process.Kill() // fails only if it has exited
		<-p.exited
	}
}

// terminate asks the process to stop, and kills it if it takes too long.
func (p *process) terminate() { p.stopWith(syscall.SIGTERM) }

// interrupt is terminate without a node's warning to load balancers, for when the whole cluster goes down.
func (p *process) interrupt() { p.stopWith(syscall.SIGINT) }

func (p *process) stopWith(signal syscall.Signal) {
	const grace = 20 * time.Second
	if p != nil {
		p.cmd.Process.Signal(signal)
		p.cmd.Process.Signal(syscall.SIGCONT)
		p.exitsWithin(grace)
		p.kill()
	}
}

// tail returns the last lines of a log, to explain a failure.
func tail(path string, lines int) string {
	data, _ := os.ReadFile(path)
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
