package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryServiceCIDRReachesTheConfiguration(t *testing.T) {
	flags := daemonFlags{cidr: "10.32.0.0/24", serviceCIDRs: []string{"10.96.0.0/12", "10.1.2.3"}}
	flags.config.Site = "a"
	config, err := flags.buildConfig(t.TempDir())
	require.NoError(t, err)
	require.Equal(t, "[10.96.0.0/12 10.1.2.3/32]", fmt.Sprint(config.ServiceCIDRs))
}
