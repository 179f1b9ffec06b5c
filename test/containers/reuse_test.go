package containers

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fastCollection is the default collection with its hour scaled to 3 s.
var fastCollection = []string{"--gc-interval", "1s", "--gc-min-age", "250ms"}

// startStandardHost starts a host that finds the runtimes' sockets in /run.
func startStandardHost(t *testing.T, cidr string, flags ...string) *host {
	host := startSingleHost(t, cidr)
	host.runtimeDirectory = "/run/ringlet"
	host.arguments = slices.Concat(host.arguments, []string{"--runtime-dir", host.runtimeDirectory}, flags)
	host.restartDaemon()
	return host
}

func listNamespaces(t *testing.T) []string {
	paths, err := filepath.Glob("/run/netns/*")
	require.NoError(t, err)
	return paths
}

// requireDistinctAddresses asks the kernel, and not Ringlet, about the mounted namespaces.
func requireDistinctAddresses(t *testing.T) {
	t.Helper()
	namespaceByAddress := map[string]string{}
	for _, path := range listNamespaces(t) {
		for _, address := range regexp.MustCompile(`inet 10\.\S+`).FindAllString(runCommand(t, "nsenter", "--net="+path, "ip", "-4", "address"), -1) {
			require.Empty(t, namespaceByAddress[address], "DUPLICATE: %s is also in %s", address, path)
			namespaceByAddress[address] = path
		}
	}
}

func killNamespaceProcesses(path string) {
	_ = newCommand("sh", "-c", `kill -9 $(ip netns pids "$0")`, filepath.Base(path)).Run()
}

// interceptDeletes makes the IPAM plugin save each DEL as a script in directory, instead of running it.
func interceptDeletes(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	plugin := filepath.Join(binaryDirectory, "ringlet-ipam")
	writeFile(t, pluginDirectory+"/ringlet-ipam", `#!/bin/sh
		[ "$CNI_COMMAND" = DEL ] || exec `+plugin+`
		{ export -p; echo "exec `+plugin+` <<'END'"; cat; echo; echo END; } >`+directory+`/$CNI_CONTAINERID`)
}

// reuseRun applies random faults to containerd's sandboxes.
type reuseRun struct {
	t          *testing.T
	random     *rand.Rand
	host       *host
	containerd process
	// namespaceByID holds the sandboxes that containerd knows, and orphans the namespaces of the others.
	namespaceByID map[string]string
	ids, orphans  []string
	// delayed holds the IDs whose DEL has yet to arrive, or to arrive again.
	delayed    []string
	startCount int
}

const deleteDirectory = "/run/deletes"

func (r *reuseRun) takeRandom(values *[]string) string {
	index := r.random.IntN(len(*values))
	value := (*values)[index]
	*values = slices.Delete(*values, index, index+1)
	return value
}

func (r *reuseRun) startSandbox(name string) {
	before := listNamespaces(r.t)
	if id, errorMessage := tryRunSandbox(r.t, name); errorMessage == "" {
		added := slices.DeleteFunc(listNamespaces(r.t), func(path string) bool { return slices.Contains(before, path) })
		r.ids, r.namespaceByID[id] = append(r.ids, id), added[0]
		r.startCount++
	}
	requireDistinctAddresses(r.t)
}

func (r *reuseRun) sendDelete(id string) { runCommand(r.t, "sh", filepath.Join(deleteDirectory, id)) }

// removeSandbox loses the DEL, delays it, sends it, or both sends and repeats it.
func (r *reuseRun) removeSandbox() {
	id, fate := r.takeRandom(&r.ids), r.random.IntN(6)
	removeSandbox(r.t, id)
	if fate >= 2 {
		r.sendDelete(id)
	}
	if fate == 1 || fate == 2 {
		r.delayed = append(r.delayed, id)
	}
}

// wipeRuntime ends the processes of half the sandboxes. Their namespaces keep their addresses.
func (r *reuseRun) wipeRuntime() {
	r.containerd = wipeContainerd(r.t, r.containerd)
	for index, id := range r.ids {
		r.orphans = append(r.orphans, r.namespaceByID[id])
		if index%2 == 0 {
			killNamespaceProcesses(r.namespaceByID[id])
		}
	}
	r.ids = nil
}

func (r *reuseRun) removeOrphan() {
	path := r.takeRandom(&r.orphans)
	killNamespaceProcesses(path)
	runCommand(r.t, "ip", "netns", "delete", filepath.Base(path))
}

func (r *reuseRun) runStep(number int) {
	switch choice := r.random.IntN(20); {
	case number%30 == 15:
		r.wipeRuntime()
	case choice < 1:
		r.host.stopWithSignal(os.Kill)
		if len(r.ids) > 0 {
			r.removeSandbox()
		}
		r.host.restartDaemon()
	case choice < 3 && len(r.ids) > 0:
		// The DEL overtakes the teardown, and names no namespace.
		r.host.deleteContainer(pluginCall{containerID: r.ids[r.random.IntN(len(r.ids))]})
		r.startSandbox(fmt.Sprint("pod", number))
	case choice < 5 && len(r.delayed) > 0:
		r.sendDelete(r.takeRandom(&r.delayed))
	case choice < 7 && len(r.orphans) > 0:
		r.removeOrphan()
	case choice < 13 && len(r.ids) > 0:
		r.removeSandbox()
	default:
		r.startSandbox(fmt.Sprint("pod", number))
	}
}

// On a block of five addresses, DELs are lost, delayed, repeated and reordered,
// containerd loses its store, and the daemon is killed.
func TestRandomFaultsNeitherDuplicateNorLeak(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runIsolated(t, containerdPrograms, func() {
				run := &reuseRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), host: startStandardHost(t, smallBlock, fastCollection...), namespaceByID: map[string]string{}}
				run.host.writeBridgeNetwork()
				interceptDeletes(t, deleteDirectory)
				run.containerd = startCRI(t)
				for number := range 70 {
					run.runStep(number)
					time.Sleep(time.Duration(run.random.IntN(100)) * time.Millisecond)
				}
				for len(run.ids) > 0 {
					run.removeSandbox()
				}
				for len(run.orphans) > 0 {
					run.removeOrphan()
				}
				run.host.waitForAllocationCount(0)
				for index := range smallBlockCapacity {
					runSandbox(t, fmt.Sprint("last", index))
				}
				requireDistinctAddresses(t)
				require.Greater(t, run.startCount, smallBlockCapacity, "no address was reused")
				require.NotContains(t, strings.ToLower(run.host.runRinglet("check")), "disagree")
			})
		})
	}
}
