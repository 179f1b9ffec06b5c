package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// N529. Each proof takes proofDelay, while two other hosts pass a static address back and forth.
func TestDuplicateBehindASlowLinkIsDisconnectedWhileTheRingChanges(t *testing.T) {
	const proofDelay, moveInterval = 1700 * time.Millisecond, 200 * time.Millisecond
	runScript(t, simulator.Options{}, func(s *script) {
		d := s.createDuplicate()
		movers := s.Hosts[1:3]
		// The loser has allocated only the first two addresses of its range.
		offset := d.offset + 10
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Kind == messaging.KindClaimReply && message.To == d.loser {
				s.AfterFunc(proofDelay, message.Deliver)
			} else {
				message.Deliver()
			}
		}
		d.loser.Start()
		for move := range int(promisedTimeout / moveInterval) {
			movers[move%2].ReleaseAll()
			s.NoError(movers[(move+1)%2].Claim(offset).Wait().Err)
			s.RunFor(moveInterval)
		}
		s.True(d.loser.Kernel.Disconnected["original"], "both containers are connected after %d proofs", d.owner.Counters["duplicates.proofs_sent"])
	})
}
