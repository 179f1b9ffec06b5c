package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
)

func TestJoinerGetsAReserveWhileOneHostOfARebootedSiteStaysDown(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 7)
	for _, host := range cluster.Hosts {
		host.CutPower()
	}
	cluster.RunFor(time.Minute)
	for _, host := range cluster.Hosts[:6] {
		host.Start()
		cluster.RunFor(2 * time.Second)
	}
	cluster.RunFor(time.Minute)
	joiner := cluster.AddHost("a")
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	cluster.RunFor(time.Minute)
	var violation error
	if refilltest.CountFree(joiner) == 0 {
		violation = fmt.Errorf("%s has no reserve a minute after it has joined", joiner)
	}
	knownbug.ExpectFailure(t, "N574", violation, "has no reserve")
}
