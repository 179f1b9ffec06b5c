package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/simulator/checkpoints"
)

// replicaSnapshot is what a sender's replica held when it sent a message.
type replicaSnapshot struct {
	cluster replica.ClusterID
	flags   replica.Flags
	epochs  link.EpochNumbers
	records ring.Records
}

// causalityRun sends causal messages amid random updates and faults, and checks
// every delivery against the sender's snapshot.
type causalityRun struct {
	*fleet
	// snapshots is indexed by message value.
	snapshots     []replicaSnapshot
	newestEpochs  map[hostid.Domain]*epoch.Epoch
	deliveryCount int
	oracle        checkpoints.Oracle
	recordedWaves map[replica.WaveID]bool
}

func (r *causalityRun) captureSnapshot(sender *host) int {
	records := slices.Collect(sender.State.Ring().Ranges(sender.State.Ring().Span()))
	r.snapshots = append(r.snapshots, replicaSnapshot{sender.GetCluster(), sender.State.Flags(), sender.ListEpochNumbers(), records})
	return len(r.snapshots) - 1
}

func (r *causalityRun) checkDelivery(receiver *host, delivered delivery) {
	r.deliveryCount++
	expected := r.snapshots[delivered.value]
	if version := expected.flags.Version(); delivered.kind.NeedsOnlyEpochs() {
		expected.flags, expected.records = version.Flags(), nil
	}
	if (expected.cluster != 0 && receiver.GetCluster() == 0) || expected.flags&^receiver.State.Flags() != 0 || !receiver.HasEpochs(expected.epochs) {
		r.t.Fatalf("%s handled message %d without the sender's genesis, flags or epochs", receiver.peer.Name, delivered.value)
	}
	if missing := receiver.State.Ring().Clone().Merge(expected.records...).Changed; len(missing) > 0 {
		r.t.Fatalf("%s handled message %d without %d of the sender's records", receiver.peer.Name, delivered.value, len(missing))
	}
	if r.random.IntN(4) == 0 {
		if receiver.GetCluster() != 0 {
			r.writeRecords(receiver, 1)
		}
		receiver.Send(delivered.from, causalKind, r.captureSnapshot(receiver))
	}
}

// recordWave gives the oracle the ring of a wave that root has just started.
func (r *causalityRun) recordWave(root *host) {
	if head := root.gossip.GetHeadID(); root.gossip.GetParent() == nil && !r.recordedWaves[head] {
		r.recordedWaves[head] = true
		r.oracle.RecordRing(root.State)
	}
}

// checkCheckpoints checks one host, because each check copies two rings.
func (r *causalityRun) checkCheckpoints(step int) {
	checked := r.hosts[step%len(r.hosts)]
	require.NoError(r.t, r.oracle.CheckReplica(checked.State), checked.peer.Name)
}

func (r *causalityRun) updateReplica(author *host) {
	switch choice := r.random.IntN(100); {
	case choice < 1:
		r.writeRecords(author, gossip.MaxPushRecordCount+1)
	case choice < 5:
		require.NoError(r.t, author.State.SetFlags(1<<r.random.IntN(9), replica.Local))
	case choice < 30:
		domain := author.getID().Domain
		next := buildEpoch(r.newestEpochs[domain], author)
		next.Records = r.generateRecords(author, r.random.IntN(3))
		r.newestEpochs[domain] = next
		r.storeEpoch(author, next)
	default:
		r.writeRecords(author, 1+r.random.IntN(5))
	}
}

func (r *causalityRun) sendMessage(sender *host) {
	value, scope := r.captureSnapshot(sender), messaging.Site+messaging.Scope(r.random.IntN(2))
	kind := []messaging.Kind{causalKind, causalKind, causalKind, causalKind, epochKind, epochKind}[r.random.IntN(6)]
	switch r.random.IntN(4) {
	case 0:
		sender.Broadcast(scope, kind, value)
	case 1:
		sender.Multicast(scope, []hostid.Node{r.pickHost().peer.Node, r.pickHost().peer.Node}, kind, value)
	default:
		sender.Send(r.pickHost().peer.Node, kind, value)
	}
}

func (r *causalityRun) injectFault(target *host) {
	switch r.random.IntN(7) {
	case 0:
		r.partitionHosts(r.shuffleHosts()[:r.random.IntN(len(r.hosts))])
		r.runFor(time.Duration(r.random.Int64N(int64(detectionTime))))
	case 1:
		r.healNetwork()
	case 2:
		r.killHosts(target)
		r.startHosts(target)
	case 3:
		paused := target.loop
		paused.Pause()
		r.network.UpdateLinks()
		r.scheduler.AfterFunc(time.Duration(r.random.Int64N(int64(time.Second))), func() {
			paused.Resume()
			r.network.UpdateLinks()
		})
	case 4:
		target.machine.ExtraDelay = time.Duration(r.random.Int64N(int64(50 * time.Millisecond)))
	case 5:
		for _, l := range target.links.ListAll() {
			if r.random.IntN(2) == 0 {
				target.links.CancelLink(l)
			}
		}
	default:
		r.startHosts(r.addHost(string(rune('a' + r.random.IntN(3)))))
	}
}

func runCausalitySchedule(t *testing.T, randomSeed uint64) *causalityRun {
	r := &causalityRun{fleet: startClusterAt(t, replica.Version4, randomSeed, smallCIDR, 10, 4), newestEpochs: map[hostid.Domain]*epoch.Epoch{}}
	r.recordedWaves = map[replica.WaveID]bool{}
	r.handleMessage, r.finishEvent = r.checkDelivery, r.recordWave
	for _, first := range r.hosts[0].State.Epochs() {
		r.newestEpochs[first.Domain] = first
	}
	raiseIndex := r.random.IntN(300)
	for index := range 500 {
		if first := r.hosts[0]; index >= raiseIndex && !first.loop.IsPaused() {
			require.NoError(t, first.State.RaiseVersion(replica.Version5))
		}
		switch actor, choice := r.pickHost(), r.random.IntN(100); {
		case actor.loop.IsPaused():
		case choice < 10:
			r.injectFault(actor)
		case choice < 55 && actor.GetCluster() != 0:
			r.updateReplica(actor)
			fallthrough
		default:
			r.sendMessage(actor)
		}
		r.runFor(time.Duration(r.random.Int64N(1 << r.random.IntN(28))))
		r.checkCheckpoints(index)
	}
	r.healNetwork()
	r.runFor(time.Minute)
	require.True(t, r.isConverged())
	assert.Zero(t, r.counters["overlay.frames_rejected"]+r.counters["overlay.hop_limits_reached"])
	for _, current := range r.hosts {
		assert.Zero(t, current.queues.ByteCount, "queued messages have leaked")
		assert.Zero(t, current.gossip.CountWaitingPulls())
	}
	return r
}

func TestCausalDeliveryUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals := env.Counters{}
	// The rarest path needs a change of the root behind a large backlog, so further schedules run until one has that.
	for randomSeed := uint64(0); randomSeed < 20 || (randomSeed < 100 && totals["overlay.waves_without_base"] == 0); randomSeed++ {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			r := runCausalitySchedule(t, randomSeed)
			assert.Greater(t, r.deliveryCount, 500)
			for name, count := range r.counters {
				totals[name] += count
			}
		})
	}
	for _, name := range []string{
		"messages_held", "deltas_without_base", "pushes_before_genesis", "changes_summarized",
		"links_grafted", "pulls_stalled", "pulls_canceled", "direct_dials", "duplicate_links",
		"lazy_pulls", "pushes_without_table", "messages_held_for_epochs",
		"catch_ups", "ring_comparisons", "waves_started", "waves_replaced_by_pull", "waves_without_base",
	} {
		assert.NotZero(t, totals["overlay."+name], "no schedule reached the path %s", name)
	}
}

func TestOverlayIsDeterministic(t *testing.T) {
	t.Parallel()
	first, second := runCausalitySchedule(t, 100), runCausalitySchedule(t, 100)
	assert.Equal(t, first.scheduler.StepCount(), second.scheduler.StepCount())
	assert.Equal(t, first.counters, second.counters)
}

func TestPushBeforeGenesisHoldsLaterMessages(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 1)
	sender, joiner := f.hosts[0], f.addHost("b")
	f.handleMessage = func(*host, delivery) { assert.True(t, f.isConverged()) }
	f.startHosts(joiner)
	f.runUntil(time.Second, "the sender has accepted the link", func() bool { return len(sender.Neighbors()) == 1 })
	f.writeRecords(sender, 1)
	sender.Send(joiner.peer.Node, causalKind, 0)
	assert.Equal(t, []int{1}, f.takeReceivers())
	assert.EqualValues(t, 1, f.counters["overlay.pushes_before_genesis"])
}
