package cluster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is a child process. Unlike exec.Cmd it holds neither a descriptor nor
// a waiting thread, so thousands fit within the usual limits.
type process struct {
	pid int

	mutex    sync.Mutex
	isReaped bool // once set, pid may belong to another process
	status   syscall.WaitStatus
}

// startProcess runs arguments with both output streams appended to logPath. The
// kernel kills the child if this process dies.
func startProcess(arguments, environment []string, logPath string) (*process, error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	pid, err := syscall.ForkExec(arguments[0], arguments, &syscall.ProcAttr{
		Env:   environment,
		Files: []uintptr{input.Fd(), log.Fd(), log.Fd()},
		Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", arguments[0], err)
	}
	restorePriority(pid)
	return &process{pid: pid}, nil
}

// sendSignal does nothing if the process has exited. After SIGKILL it waits
// for the exit, and after SIGSTOP until every thread has stopped.
func (p *process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isReaped || (signal == syscall.SIGSTOP && p.status.Stopped()) {
		return nil
	}
	if err := syscall.Kill(p.pid, signal); err != nil {
		return fmt.Errorf("send signal %d to process %d: %w", signal, p.pid, err)
	}
	switch signal {
	case syscall.SIGKILL:
		p.waitForStatus(0)
	case syscall.SIGSTOP:
		p.waitForStatus(syscall.WUNTRACED)
	default:
		p.status = 0
	}
	return nil
}

// startKill sends SIGKILL without waiting for the exit.
func (p *process) startKill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isReaped {
		_ = syscall.Kill(p.pid, syscall.SIGKILL) // the sendSignal that follows reports a failure
	}
}

// setThrottled stops or continues the process, unless sendSignal has stopped it.
func (p *process) setThrottled(isThrottled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isReaped || p.status.Stopped() {
		return
	}
	signal := syscall.SIGCONT
	if isThrottled {
		signal = syscall.SIGSTOP
	}
	_ = syscall.Kill(p.pid, signal) // An unreaped child always accepts a signal.
}

// pollExit returns the exit code, which is -1 after a fatal signal.
func (p *process) pollExit() (exitCode int, hasExited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isReaped {
		p.waitForStatus(syscall.WNOHANG)
	}
	return p.status.ExitStatus(), p.isReaped
}

func (p *process) waitForStatus(options int) {
	var status syscall.WaitStatus
	pid, err := syscall.Wait4(p.pid, &status, options, nil)
	for errors.Is(err, syscall.EINTR) {
		pid, err = syscall.Wait4(p.pid, &status, options, nil)
	}
	if pid != 0 {
		p.status, p.isReaped = status, !status.Stopped()
	}
}

// Usage is the resource consumption of one daemon process.
type Usage struct {
	PID               int
	ResidentBytes     int64
	PeakResidentBytes int64
	CPUTime           time.Duration
}

func (p *process) readUsage() (Usage, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.pid))
	if err != nil {
		return Usage{}, err
	}
	_, memoryLines, _ := strings.Cut(string(status), "VmHWM:")
	var peakKibibytes, residentKibibytes int64
	if _, err := fmt.Sscanf(memoryLines, "%d kB\nVmRSS: %d kB", &peakKibibytes, &residentKibibytes); err != nil {
		return Usage{}, fmt.Errorf("parse the status of process %d: %w", p.pid, err)
	}
	cpuTime, err := p.readCPUTime()
	return Usage{p.pid, residentKibibytes << 10, peakKibibytes << 10, cpuTime}, err
}

func (p *process) readCPUTime() (time.Duration, error) {
	// /proc/PID/stat counts in 10 ms ticks, too coarse for an idle daemon. This
	// is the ID that clock_getcpuclockid(3) returns, with nanosecond precision.
	clockID := int32(^p.pid<<3 | 2)
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(clockID, &cpuTime); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", p.pid, err)
	}
	return time.Duration(cpuTime.Nano()), nil
}

// ReadCPUTimes returns the CPU time of each local daemon that exists, by process ID.
func (c *Cluster) ReadCPUTimes() map[int]time.Duration {
	cpuTimes := map[int]time.Duration{}
	for _, host := range c.Hosts() {
		if daemon := host.process.Load(); daemon != nil {
			if cpuTime, err := daemon.readCPUTime(); err == nil {
				cpuTimes[daemon.pid] = cpuTime
			}
		}
	}
	return cpuTimes
}
