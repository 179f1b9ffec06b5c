package cleanup

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/wakeup"
)

// serviceRepairInterval applies while no address changes.
const serviceRepairInterval = 10 * time.Second

// followServiceAddresses keeps published ports off the addresses that kube-proxy gives the host, until ctx is done.
func (q *Queue) followServiceAddresses(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	logFailure := func(err error) {
		failureLog.Do(func() {
			q.config.Logger.Warn("cannot exempt the addresses of Services from published ports", "error", err)
		})
	}
	changes := make(chan struct{}, 1)
	signalChange := func() { wakeup.SendSignal(changes) }
	if watcher, err := netwatch.WatchAddresses(signalChange); err != nil {
		logFailure(err)
	} else {
		defer watcher.Close()
	}
	for ctx.Err() == nil {
		if err := hostport.UpdateServiceAddresses(); err != nil {
			logFailure(err)
		}
		timer := wakeup.AfterFunc(wakeup.ComputeTickDelay(serviceRepairInterval), signalChange)
		select {
		case <-changes:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}
