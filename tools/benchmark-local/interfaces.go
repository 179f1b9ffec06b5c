package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"

	"github.com/valyala/fasthttp"

	"ringlet/internal/testing/testbed/localapi"
)

// dockerClient is an addressClient for the Docker driver.
type dockerClient struct{ *fasthttp.HostClient }

func newDockerClient(socketPath string) dockerClient {
	return dockerClient{&fasthttp.HostClient{Dial: func(string) (net.Conn, error) { return net.Dial("unix", socketPath) }}}
}

func (c dockerClient) callDriver(method, address string) ([]byte, error) {
	var request fasthttp.Request
	var response fasthttp.Response
	request.Header.SetMethod(fasthttp.MethodPost)
	request.SetRequestURI("http://ringlet/IpamDriver." + method)
	request.SetBodyString(fmt.Sprintf(`{"PoolID":"ringlet/%s","Address":%q}`, addressBlock, address))
	err := c.DoTimeout(&request, &response, localapi.RequestTimeout)
	if err == nil && response.StatusCode() != fasthttp.StatusOK {
		err = fmt.Errorf("%s failed: %s", method, response.Body())
	}
	return response.Body(), err
}

func (c dockerClient) allocateAddress(string) (netip.Addr, error) {
	reply, err := c.callDriver("RequestAddress", "")
	if err != nil {
		return netip.Addr{}, err
	}
	return decodePrefixField(reply, "Address")
}

func (c dockerClient) releaseAddress(_ string, address netip.Addr) error {
	_, err := c.callDriver("ReleaseAddress", address.String())
	return err
}

// commandClient is an addressClient that runs the ringlet executable.
type commandClient struct {
	ctx  context.Context
	host *ringletHost
}

func (c commandClient) allocateAddress(id string) (netip.Addr, error) {
	var allocation localapi.Allocation
	output, err := c.host.RunCommand(c.ctx, "allocate", id, "--json")
	if err == nil {
		err = json.Unmarshal([]byte(output), &allocation)
	}
	return allocation.Address, err
}

func (c commandClient) releaseAddress(id string, _ netip.Addr) error {
	_, err := c.host.RunCommand(c.ctx, "release", id)
	return err
}

// runInterfacesSuite times an allocation and a release through each interface.
func runInterfacesSuite(f *fixture) error {
	hosts, err := f.startHosts(usualHeldCount)
	if err != nil {
		return err
	}
	rows := []*row{newRow("empty", newExecutionFloor())}
	for _, host := range hosts {
		addRows := func(name string, client addressClient) {
			rows = append(rows,
				newRow(host.label+" "+name+" allocate", host.ledger.newCycle(client, allocationPhase)),
				newRow(host.label+" "+name+" release", host.ledger.newCycle(client, releasePhase)))
		}
		addRows("socket", f.openClient(host.service))
		addRows("docker", newDockerClient(host.dockerSocketPath))
		addRows("cni", host.newPluginClient())
		addRows("cli", commandClient{f.ctx, host})
		// The driver holds a released address for a few seconds.
		f.addCleanup(func() error {
			return f.waitUntil("the Docker driver's releases", func() bool {
				allocations, _ := host.ListAllocations()
				return host.ledger.checkAllocations(allocations) == nil
			})
		})
	}
	return f.measureRows(rows...)
}
