package main

import (
	"bytes"
	"fmt"
	"net/netip"

	"github.com/valyala/fastjson"

	"ringlet/internal/testing/testbed/localapi"
)

// minimalClient is an addressClient that runs the minimal-client executable.
type minimalClient struct{ socketPath string }

func (c minimalClient) sendRequest(request []byte) (body []byte, err error) {
	reply, err := runExecutable(locateTool("minimal-client"), "{}", "SOCKET="+c.socketPath, "REQUEST="+string(request))
	if err == nil && !bytes.HasPrefix(reply, []byte("HTTP/1.1 2")) {
		err = fmt.Errorf("the reply is %q, expected a 2xx status", reply)
	}
	_, body, _ = bytes.Cut(reply, []byte("\r\n\r\n"))
	return body, err
}

func (c minimalClient) allocateAddress(id string) (netip.Addr, error) {
	body, err := c.sendRequest(localapi.AppendAllocation(nil, id, netip.Addr{}))
	if err != nil {
		return netip.Addr{}, err
	}
	text := fastjson.GetString(body, "address") // A missing field fails to parse.
	return netip.ParseAddr(text)
}

func (c minimalClient) releaseAddress(id string, _ netip.Addr) error {
	_, err := c.sendRequest(localapi.AppendRelease(nil, id))
	return err
}

// runPluginSuite times ADD beside its floors. Unlike runCNISuite, it needs no peers.
func runPluginSuite(f *fixture) error {
	hosts, err := f.startHosts(usualHeldCount)
	if err != nil {
		return err
	}
	rows := []*row{
		newRow("empty", newExecutionFloor()),
		newRow("minimal client", hosts[0].ledger.newCycle(minimalClient{hosts[0].socketPath}, allocationPhase)),
	}
	for _, host := range hosts {
		rows = append(rows, newRow(host.label+" ADD", host.ledger.newCycle(host.newPluginClient(), allocationPhase)))
	}
	return f.measureRows(rows...)
}
