package containers

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// allFamiliesDump matches a dump of the routes of AF_UNSPEC. strace may not decode it on a socket of another namespace.
var allFamiliesDump = regexp.MustCompile(`nlmsg_type=(RTM_GETROUTE|0x1a)[^}]*(NLM_F_DUMP|0x300)[^}]*}, ({rtm_family=AF_UNSPEC|"\\x00)`)

func TestAddAndDeleteDoNoWorkForEachRunningContainer(t *testing.T) {
	runIsolated(t, []string{"strace"}, func() {
		const runningCount = 600
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		for index := range runningCount {
			writeFile(t, fmt.Sprint(host.runtimeDirectory, "/port-mappings/running-interface-", index), "")
		}
		for _, command := range []string{"ADD", "DEL"} {
			call.command = command
			plugin := host.newPluginCommand(call)
			traced := newCommand("strace", "--follow-forks", "--output", "/run/trace", "--trace=getdents64,sendto", plugin.Path)
			traced.Env, traced.Stdin = plugin.Env, plugin.Stdin
			require.NoError(t, traced.Run())

			trace, listedCount := runCommand(t, "cat", "/run/trace"), 0
			for _, match := range regexp.MustCompile(`(\d+) entries`).FindAllStringSubmatch(trace, -1) {
				count, _ := strconv.Atoi(match[1])
				listedCount += count
			}
			require.Contains(t, trace, "sendto")
			assert.Less(t, listedCount, runningCount/10, "directory entries that %s lists", command)
			assert.Empty(t, allFamiliesDump.FindString(trace), "this dump takes the kernel's global lock")
		}
	})
}
