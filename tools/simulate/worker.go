package main

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/simulator/schedule"
)

const workerCommandName = "campaign-worker"

// workerEnvironment gives a worker one core, so that its garbage collector waits for no
// other. GOGC is high because a schedule allocates much and retains little.
var workerEnvironment = []string{"GOMAXPROCS=1", "GOGC=1600"}

// workerReply is a schedule.Result whose Err has moved to Failure, which gob can encode.
type workerReply struct {
	Result  schedule.Result
	Failure string
}

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: workerCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return serveSeeds(os.Stdin, os.Stdout, func(seed uint64) schedule.Result { return schedule.Run(seed, nil) })
		},
	}
}

// serveSeeds writes one workerReply for each seed, until input ends.
func serveSeeds(input io.Reader, output io.Writer, runSchedule func(seed uint64) schedule.Result) error {
	seeds, replies := gob.NewDecoder(input), gob.NewEncoder(output)
	for {
		var seed uint64
		if err := seeds.Decode(&seed); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		reply := workerReply{Result: runSchedule(seed)}
		if err := reply.Result.Err; err != nil {
			reply.Result.Err, reply.Failure = nil, err.Error()
		}
		if err := replies.Encode(reply); err != nil {
			return err
		}
	}
}

// worker is a child process that runs one schedule at a time.
type worker struct {
	command *exec.Cmd
	input   io.Closer
	seeds   *gob.Encoder
	replies *gob.Decoder
}

func startWorker() (*worker, error) {
	// This path stays valid if a later build replaces the executable.
	command := exec.Command("/proc/self/exe", workerCommandName)
	command.Env, command.Stderr = append(os.Environ(), workerEnvironment...), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &worker{command, input, gob.NewEncoder(input), gob.NewDecoder(output)}, command.Start()
}

func (w *worker) stopProcess() error { return errors.Join(w.input.Close(), w.command.Wait()) }

// workerPool holds the idle workers. Its capacity is the limit of concurrent calls.
type workerPool chan *worker

// runSchedule runs seed in an idle or a new worker. A worker's crash, such as a stack
// overflow, is a failure of that seed.
func (p workerPool) runSchedule(seed uint64) schedule.Result {
	selected, err := p.takeWorker()
	if err != nil {
		return schedule.Result{Err: fmt.Errorf("seed %d: start a worker: %w", seed, err)}
	}
	var reply workerReply
	if err = selected.seeds.Encode(seed); err == nil {
		err = selected.replies.Decode(&reply)
	}
	if err != nil {
		return schedule.Result{Err: fmt.Errorf("seed %d: the worker ended: %w", seed, cmp.Or(selected.stopProcess(), err))}
	}
	p <- selected
	if reply.Failure != "" {
		reply.Result.Err = errors.New(reply.Failure)
	}
	return reply.Result
}

func (p workerPool) takeWorker() (*worker, error) {
	select {
	case idle := <-p:
		return idle, nil
	default:
		return startWorker()
	}
}

// stopWorkers must follow the last runSchedule.
func (p workerPool) stopWorkers() (err error) {
	close(p)
	for idle := range p {
		err = errors.Join(err, idle.stopProcess())
	}
	return err
}
