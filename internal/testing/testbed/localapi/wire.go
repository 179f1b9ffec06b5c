// Package localapi is the testbed's own implementation of the daemon's local
// API. It shares no code with the product.
package localapi

import (
	"bufio"
	"bytes"
	"fmt"
	"net/netip"
	"net/url"
	"slices"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"
)

const allocationsPath = "/v1/allocations/"

var parsers fastjson.ParserPool

// Outcome is the result of a request: OK, the daemon's error code, or a
// transport failure.
type Outcome string

// The outcomes that the testbed distinguishes.
const (
	OK            Outcome = "ok"
	NoSpace       Outcome = "no_space"
	NotReady      Outcome = "not_ready"
	StorageFailed Outcome = "storage_failed"
	AddressInUse  Outcome = "address_in_use"
	// NotSent means that the daemon did not receive the request.
	NotSent Outcome = "not_sent"
	// ConnectionLost means that the request may have taken effect.
	ConnectionLost Outcome = "connection_lost"
	// Timeout means that the request may have taken effect, or still may.
	Timeout Outcome = "timeout"
	// MalformedReply means that the reply violates the API.
	MalformedReply Outcome = "malformed_reply"
)

// IsIndeterminate reports whether the effect of the request is unknown.
func (o Outcome) IsIndeterminate() bool {
	return o == ConnectionLost || o == Timeout || o == MalformedReply
}

// Reply is the result of an allocation or a release.
type Reply struct {
	Outcome Outcome    `json:"outcome,omitempty"`
	Address netip.Addr `json:"address,omitzero"`
	// Waited is set if the daemon had to wait for a peer.
	Waited  bool   `json:"waited,omitempty"`
	Message string `json:"message,omitempty"`
	// Timing is zero unless the request passed through RequestTiming, and the daemon supports that.
	Timing Timing `json:"timing_us,omitzero"`
}

// Timing is the daemon's own account of an allocation, in microseconds. An array keeps histories small.
type Timing [4]int32

// The indexes of a Timing. The other parts are included in the total.
const (
	TotalTime = iota
	DiskTime
	GateTime
	PeersTime
)

var timingKeys = [len(Timing{})]string{"total_us", "disk_us", "gate_us", "peers_us"}

// RequestTiming inserts the header that requests a Timing into one encoded allocation.
func RequestTiming(request []byte) []byte {
	return slices.Insert(request, bytes.IndexByte(request, '\n')+1, []byte("Ringlet-Timing: 1\r\n")...)
}

// AppendAllocation encodes a request for address, or for any address if it is not valid.
func AppendAllocation(buffer []byte, id string, address netip.Addr) []byte {
	var body string
	if address.IsValid() {
		body = fmt.Sprintf(`{"address":%q}`, address.String())
	}
	return appendRequest(buffer, fasthttp.MethodPut, allocationsPath, id, body)
}

// AppendPoolAllocation is AppendAllocation for an address of pool.
func AppendPoolAllocation(buffer []byte, id, pool string, address netip.Addr) []byte {
	body := fmt.Sprintf(`{"pool":%q}`, pool)
	if address.IsValid() {
		body = fmt.Sprintf(`{"pool":%q,"address":%q}`, pool, address.String())
	}
	return appendRequest(buffer, fasthttp.MethodPut, allocationsPath, id, body)
}

// AppendImport encodes a request for an address that the container of id already has.
func AppendImport(buffer []byte, id string, address netip.Addr) []byte {
	return appendRequest(buffer, fasthttp.MethodPut, allocationsPath, id, fmt.Sprintf(`{"address":%q,"configured":true}`, address.String()))
}

// AppendRelease encodes a request to free the address of id.
func AppendRelease(buffer []byte, id string) []byte {
	return appendRequest(buffer, fasthttp.MethodDelete, allocationsPath, id, "")
}

func appendRequest(buffer []byte, method, path, id, body string) []byte {
	request := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(request)
	request.Header.SetMethod(method)
	request.Header.SetRequestURI(path + url.PathEscape(id))
	request.Header.SetHost("ringlet")
	request.Header.SetContentLength(len(body))
	return append(request.Header.AppendBytes(buffer), body...)
}

// Decoder parses replies. It reuses its buffers.
type Decoder struct {
	source   bytes.Reader
	reader   bufio.Reader
	response fasthttp.Response
}

// DecodeReply returns false while received is not yet a complete reply.
func (d *Decoder) DecodeReply(received []byte, isAllocation bool) (reply Reply, isComplete bool) {
	d.source.Reset(received)
	d.reader.Reset(&d.source)
	if d.response.Read(&d.reader) != nil {
		return Reply{}, false
	}
	if isAllocation {
		return decodeAllocation(&d.response), true
	}
	return decodeRelease(&d.response), true
}

func decodeRelease(response *fasthttp.Response) Reply {
	return decodeOutcome(response, fasthttp.StatusNoContent)
}

func decodeAllocation(response *fasthttp.Response) Reply {
	if reply := decodeOutcome(response, fasthttp.StatusOK); reply.Outcome != OK {
		return reply
	}
	parser := parsers.Get()
	defer parsers.Put(parser)
	body, _ := parser.ParseBytes(response.Body()) // A malformed body has no address.
	address, err := netip.ParseAddr(string(body.GetStringBytes("address")))
	if err != nil {
		return describeMalformedReply(response)
	}
	reply := Reply{Outcome: OK, Address: address, Waited: body.GetBool("waited")}
	for index, key := range timingKeys {
		reply.Timing[index] = int32(body.GetInt("timing", key))
	}
	return reply
}

func decodeOutcome(response *fasthttp.Response, expectedStatus int) Reply {
	if response.StatusCode() == expectedStatus {
		return Reply{Outcome: OK}
	}
	code, message := fastjson.GetString(response.Body(), "code"), fastjson.GetString(response.Body(), "message")
	if code == "" || message == "" {
		return describeMalformedReply(response)
	}
	return Reply{Outcome: Outcome(code), Message: message}
}

func describeMalformedReply(response *fasthttp.Response) Reply {
	return Reply{Outcome: MalformedReply, Message: fmt.Sprintf("status %d, body %.200q", response.StatusCode(), response.Body())}
}
