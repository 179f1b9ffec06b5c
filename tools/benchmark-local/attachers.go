package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/valyala/fastjson"

	"ringlet/tools/benchmark-local/minimal-veth/attachment"
)

var defaultAttachers = []string{"empty", "netlink", "minimal", "ipam", "shipped", "chain", "ptp"}

// sandbox is a network namespace, with the result of its last ADD.
type sandbox struct {
	id, path string
	result   []byte
	// number is unique to id in the host suite. If portProtocol is not empty, it selects a published port.
	number       uint32
	portProtocol string
}

// attacher is one way to connect a sandbox, or a floor of that.
type attacher struct {
	name           string
	attach, detach func(*sandbox) error
}

// pluginConfig is one entry of a CNI configuration list.
type pluginConfig = map[string]any

// selectAttachers returns those that --attachers names, and the one of the shipped configuration.
func (f *fixture) selectAttachers() (selected []attacher, shipped attacher, _ error) {
	var network struct{ Plugins []pluginConfig }
	content, err := os.ReadFile(f.networkConfigPath)
	if err = cmp.Or(err, json.Unmarshal(content, &network)); err != nil {
		return nil, shipped, fmt.Errorf("--network-config: %w", err)
	}
	ranges := []any{[]pluginConfig{{"subnet": "10.1.0.0/16"}}}
	if f.isDualStack {
		ranges = append(ranges, []pluginConfig{{"subnet": "fd00:1::/64"}})
	}
	routes, records, build := []pluginConfig{{"dst": "0.0.0.0/0"}}, newLedger(), f.buildDirectories[0]
	ipam, portmap := pluginConfig{"type": "ringlet-ipam", "routes": routes}, pluginConfig{"type": "portmap"}
	runEmpty := func(*sandbox) error {
		_, err := runExecutable(locateTool("empty"), string(content))
		return err
	}
	shipped = f.newChain("shipped", build, records, network.Plugins...)
	all := []attacher{
		{"empty", runEmpty, runEmpty},
		f.newNetlinkFloor("netlink", attachment.CreatePair),
		f.newNetlinkFloor("minimal", func(path string, addresses []string) error {
			_, err := exec.Command(locateTool("minimal-veth"), append([]string{path}, addresses...)...).Output()
			return err
		}),
		f.newChain("ipam", build, records, pluginConfig{"type": "ringlet-ipam", "ipam": ipam}),
		shipped,
		f.newChain("chain", build, records, pluginConfig{"type": "ringlet-veth"}, portmap),
		f.newChain("ptp", build, nil, pluginConfig{"type": "ptp", "ipam": pluginConfig{"type": "host-local", "ranges": ranges, "routes": routes, "dataDir": f.diskRoot}}),
		f.newChain("ptp-ipmasq", build, records, pluginConfig{"type": "ptp", "ipMasq": true, "ipam": ipam}, portmap),
	}
	// The plugins of the other builds use the first build's daemon.
	for _, other := range f.buildDirectories[1:] {
		all = append(all, f.newChain("ipam@"+filepath.Base(other), other, records, pluginConfig{"type": "ringlet-ipam", "ipam": ipam}),
			f.newChain("shipped@"+filepath.Base(other), other, records, network.Plugins...))
	}
	for _, name := range f.attacherNames {
		index := slices.IndexFunc(all, func(candidate attacher) bool { return candidate.name == name })
		if index < 0 {
			return nil, shipped, fmt.Errorf("--attachers has the unknown name %q", name)
		}
		selected = append(selected, all[index])
	}
	return selected, shipped, nil
}

// newChain runs plugins as a runtime does. It checks each address in records, unless that is nil.
func (f *fixture) newChain(name, buildDirectory string, records *ledger, plugins ...pluginConfig) attacher {
	standardDirectory := filepath.Dir(f.hostLocalPath)
	runPlugin := func(command string, plugin pluginConfig, target *sandbox) ([]byte, error) {
		config := maps.Clone(plugin)
		config["cniVersion"], config["name"] = "1.0.0", networkName
		if target.portProtocol != "" {
			mapping := pluginConfig{"hostPort": 10000 + target.number%50000, "containerPort": 80, "protocol": target.portProtocol}
			config["runtimeConfig"] = pluginConfig{"portMappings": []pluginConfig{mapping}}
		}
		if target.result != nil {
			config["prevResult"] = json.RawMessage(target.result)
		}
		input, _ := json.Marshal(config) // It was decoded from JSON, or is a literal.
		path := fmt.Sprint(buildDirectory, "/", plugin["type"])
		if _, err := os.Stat(path); err != nil {
			path = fmt.Sprint(standardDirectory, "/", plugin["type"])
		}
		return runExecutable(path, string(input), "CNI_COMMAND="+command, "CNI_CONTAINERID="+target.id, "CNI_NETNS="+target.path,
			"CNI_IFNAME=eth0", "CNI_PATH="+buildDirectory+":"+standardDirectory, "PATH="+os.Getenv("PATH"))
	}
	attach := func(target *sandbox) (err error) {
		target.result = nil
		for _, plugin := range plugins {
			if target.result, err = runPlugin("ADD", plugin, target); err != nil {
				return err
			}
		}
		if fastjson.Exists(target.result, "ips", "1") != f.isDualStack {
			return fmt.Errorf("the result %s has the wrong families", target.result)
		}
		address, err := decodePrefixField(target.result, "ips", "0", "address")
		if err != nil || records == nil {
			return err
		}
		return records.addAllocation(target.id, address)
	}
	detach := func(target *sandbox) error {
		if address, _ := decodePrefixField(target.result, "ips", "0", "address"); records != nil {
			records.removeAllocation(address)
		}
		for _, plugin := range slices.Backward(plugins) {
			if _, err := runPlugin("DEL", plugin, target); err != nil {
				return err
			}
		}
		return nil
	}
	return attacher{name, attach, detach}
}

// newNetlinkFloor calls createPair with addresses that need no daemon.
func (f *fixture) newNetlinkFloor(name string, createPair func(path string, addresses []string) error) attacher {
	var lastNumber atomic.Uint32
	attach := func(target *sandbox) error {
		number := lastNumber.Add(1)
		addresses := []string{netip.AddrFrom4([4]byte{10, 2, byte(number >> 8), byte(number)}).String()}
		if f.isDualStack {
			addresses = append(addresses, fmt.Sprintf("fd00:2::%x", uint16(number)))
		}
		return createPair(target.path, addresses)
	}
	return attacher{name, attach, func(target *sandbox) error { return attachment.DeletePair(target.path) }}
}
