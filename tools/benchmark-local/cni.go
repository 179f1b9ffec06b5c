package main

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fastjson"
)

const (
	networkName           = "pods"
	concurrentPluginCount = 32
	deployPluginCount     = 500
)

// pluginClient is an addressClient that runs a CNI IPAM plugin.
type pluginClient struct {
	label, path, config string
	ledger              *ledger
}

func newPluginClient(label, path, directoryKey, directory string, records *ledger) pluginClient {
	config := fmt.Sprintf(`{"cniVersion":"1.0.0","name":%q,"type":"bridge","ipam":{"type":%q,%s:%q}}`,
		networkName, filepath.Base(path), directoryKey, directory)
	return pluginClient{label, path, config, records}
}

func (s service) newPluginClient() pluginClient {
	return newPluginClient(s.label, filepath.Join(s.buildDirectory, "ringlet-ipam"), `"runtimeDir"`, filepath.Dir(s.socketPath), s.ledger)
}

// newHostLocalClient writes the held records directly, because each ADD would read all earlier ones.
func (f *fixture) newHostLocalClient(heldCount int) (pluginClient, error) {
	if _, err := exec.LookPath(f.hostLocalPath); err != nil {
		return pluginClient{}, fmt.Errorf("%w; install the package containernetworking-plugins or pass --host-local", err)
	}
	directory, err := os.MkdirTemp(f.diskRoot, "host-local-")
	if err == nil {
		err = os.Mkdir(filepath.Join(directory, networkName), 0o700)
	}
	client := newPluginClient("host-local", f.hostLocalPath, fmt.Sprintf(`"subnet":%q,"dataDir"`, addressBlock), directory, newLedger())
	address := addressBlock.Addr().Next()
	for index := 0; index < heldCount && err == nil; index++ {
		id := newContainerID()
		address = address.Next()
		if err = client.ledger.addAllocation(id, address); err == nil {
			err = os.WriteFile(filepath.Join(directory, networkName, address.String()), []byte(id+"\r\neth0"), 0o600)
		}
	}
	return client, err
}

func (c pluginClient) runCommand(name, id string) ([]byte, error) {
	environment := []string{"CNI_COMMAND=" + name, "CNI_CONTAINERID=" + id, "CNI_IFNAME=eth0", "CNI_PATH=" + filepath.Dir(c.path)}
	if name == "ADD" {
		environment = append(environment, "CNI_NETNS=/nonexistent")
	}
	return runExecutable(c.path, c.config, environment...)
}

func runExecutable(path, input string, environment ...string) ([]byte, error) {
	command := exec.Command(path)
	command.Env, command.Stdin = environment, strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s with %q: %w: %s", path, environment, err, output)
	}
	return output, nil
}

func (c pluginClient) allocateAddress(id string) (netip.Addr, error) {
	output, err := c.runCommand("ADD", id)
	if err != nil {
		return netip.Addr{}, err
	}
	return decodePrefixField(output, "ips", "0", "address")
}

func (c pluginClient) releaseAddress(id string, _ netip.Addr) error {
	_, err := c.runCommand("DEL", id)
	return err
}

func decodePrefixField(document []byte, path ...string) (netip.Addr, error) {
	text := fastjson.GetString(document, path...) // A missing field fails to parse.
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("the reply %q has no prefix at %v", document, path)
	}
	return prefix.Addr(), nil
}

func newExecutionFloor() operation {
	client := newPluginClient("empty", locateTool("empty"), `"runtimeDir"`, "", nil)
	return timeCall(func() error {
		_, err := client.runCommand("ADD", "")
		return err
	})
}

func newPluginRows(name string, run operation) []*row {
	return []*row{
		newRow(name+" x1", run),
		newRow(fmt.Sprint(name, " x", concurrentPluginCount), slices.Repeat([]operation{run}, concurrentPluginCount)...),
	}
}

// newDeployRow starts deployPluginCount operations at once in each slice.
func newDeployRow(name string, run operation) *row {
	return &row{name: fmt.Sprint(name, " x", deployPluginCount), runSlice: func(time.Duration) ([]time.Duration, error) {
		return runClosedLoop(slices.Repeat([]operation{run}, deployPluginCount), 0)
	}}
}

func (f *fixture) newPluginClients(etcdEndpoints []string, heldCount int) (clients []pluginClient, err error) {
	hosts, err := f.startHosts(heldCount)
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		clients = append(clients, host.newPluginClient())
	}
	allocator, err := f.startEtcdAllocator("etcd", etcdEndpoints, heldCount)
	if err != nil {
		return nil, err
	}
	hostLocal, err := f.newHostLocalClient(heldCount)
	return append(clients, allocator.newPluginClient(), hostLocal), err
}

func runCNISuite(f *fixture) error {
	etcdEndpoints, err := f.startEtcd(0)
	if err != nil {
		return err
	}
	rows, deployRows := newPluginRows("empty", newExecutionFloor()), []*row{newDeployRow("empty", newExecutionFloor())}
	for _, heldCount := range f.heldCounts {
		clients, err := f.newPluginClients(etcdEndpoints, heldCount)
		if err != nil {
			return err
		}
		for _, client := range clients {
			name, add := fmt.Sprint(client.label, " ", heldCount), client.ledger.newCycle(client, allocationPhase)
			rows = append(rows, newPluginRows(name, add)...)
			if heldCount == usualHeldCount {
				rows = append(rows, newRow(name+" DEL", client.ledger.newCycle(client, releasePhase)))
				deployRows = append(deployRows, newDeployRow(name, add))
			}
		}
	}
	if err := f.measureRows(rows...); err != nil {
		return err
	}
	for _, deploy := range deployRows {
		if err := f.measureSlice(deploy); err != nil {
			return err
		}
	}
	return printRows(deployRows...)
}
