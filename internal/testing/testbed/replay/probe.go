package replay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/topology"
)

const (
	probeInterval = 10 * time.Millisecond
	// multiMachineProbeInterval keeps shards small.
	multiMachineProbeInterval = 200 * time.Millisecond
	probeBatchSize            = 25
	roundTripTimeout          = time.Second
	probeWriteBytes           = 64
)

// probeDisk times a small write and fdatasync beside the data directories,
// throughout the run. No daemon on that disk can answer faster.
func (d *Driver) probeDisk() {
	if err := d.recordSyncTimes(); err != nil {
		d.config.Logf("the disk probe has stopped: %v", err)
	}
}

func (d *Driver) recordSyncTimes() (err error) {
	file, err := os.CreateTemp(d.cluster.DataRoot(), "disk-probe-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	interval := probeInterval
	if d.config.Cluster.IsMultiMachine() {
		interval = multiMachineProbeInterval
	}
	content := make([]byte, probeWriteBytes)
	for d.ctx.Err() == nil {
		record := history.Record{Op: history.DiskProbe, At: d.clock.getElapsed(), Detail: &history.Detail{}}
		for len(record.SyncTimes) < probeBatchSize && sleepFor(d.ctx, interval) {
			start := d.clock.getElapsed()
			if _, err := file.WriteAt(content, 0); err != nil {
				return err
			}
			if err := unix.Fdatasync(int(file.Fd())); err != nil {
				return fmt.Errorf("fdatasync %s: %w", file.Name(), err)
			}
			record.SyncTimes = append(record.SyncTimes, d.clock.getElapsed()-start)
		}
		record.Duration = d.clock.getElapsed() - record.At
		d.writer.Append(record)
	}
	return nil
}

// probeRoundTrips times the refusal of a TCP connection by random other machines of the same site. It dials
// the port that is reserved for the first host's proxy, so only the remote kernel answers.
func (d *Driver) probeRoundTrips() {
	config := d.config.Cluster
	others := slices.Delete(slices.Clone(config.Machines), config.MachineIndex, config.MachineIndex+1)
	others = slices.DeleteFunc(others, func(other topology.Machine) bool { return other.Site != config.Machines[config.MachineIndex].Site })
	if len(others) == 0 || config.NetworkMode == network.ModeProxy {
		return
	}
	dialer := net.Dialer{Timeout: roundTripTimeout}
	for d.ctx.Err() == nil {
		record := history.Record{Op: history.RoundTripProbe, At: d.clock.getElapsed(), Detail: &history.Detail{}}
		for len(record.RoundTripTimes) < probeBatchSize && sleepFor(d.ctx, multiMachineProbeInterval) {
			target := netip.AddrPortFrom(others[rand.IntN(len(others))].Address, config.BasePort+1)
			start := d.clock.getElapsed()
			connection, err := dialer.DialContext(d.ctx, "tcp", target.String())
			if err == nil {
				_ = connection.Close()
			} else if errors.Is(err, unix.ECONNREFUSED) {
				record.RoundTripTimes = append(record.RoundTripTimes, d.clock.getElapsed()-start)
			}
		}
		record.Duration = d.clock.getElapsed() - record.At
		d.writer.Append(record)
	}
}
