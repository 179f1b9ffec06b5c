package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// Each voter that the donor tries as a relay becomes slow, until two are.
func TestExportsAvoidSlowRelays(t *testing.T) {
	t.Run("slow disks", func(t *testing.T) { exportBesideSlowRelays(t, true) })
	t.Run("late messages", func(t *testing.T) { exportBesideSlowRelays(t, false) })
}

func exportBesideSlowRelays(t *testing.T, hasSlowDisks bool) {
	t.Parallel()
	d := &transferDriver{script: newScript(t, simulator.Options{CIDR: "10.32.0.0/21"})}
	d.bootstrapSites(24, 3)
	voters := getEpoch(d.a[0], d.a[0].ID()).Voters
	donor := d.FilterHosts(func(member *host) bool { return member.Config.Site == "a" && !voters.Contains(member.ID().Node) })[0]
	slowRelays := make(map[*host]bool)
	d.shouldDrop = func(message *simulator.Message) bool {
		if message.Type == "writeRequest" && message.From == donor && len(slowRelays) < 2 {
			slowRelays[message.To] = true
			if hasSlowDisks {
				message.To.Disk.SyncLatency = time.Second
			}
		}
		isLate := !hasSlowDisks && message.Type == "writeRequest" && slowRelays[message.To]
		if isLate {
			d.AfterFunc(time.Second, message.Deliver)
		}
		return isLate
	}
	for index := range 10 {
		d.True(d.transferSpan(donor, d.b[0], selectSpan(donor, 0)))
		timeout := 100 * time.Millisecond
		if index == 0 {
			timeout = 600 * time.Millisecond
		}
		d.RunFor(timeout)
		d.Empty(donor.Node.Membership.PendingExports(), "export %d", index)
		d.RunFor(time.Second)
	}
	// A relay forwards a write before it stores it, so a slow disk gives the donor no reason to try another.
	d.Len(slowRelays, map[bool]int{true: 1, false: 2}[hasSlowDisks])
}
