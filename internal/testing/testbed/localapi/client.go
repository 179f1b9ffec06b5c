package localapi

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"time"

	"github.com/valyala/fasthttp"
)

// CountGrantsSent returns the grants that a host made.
func (s Status) CountGrantsSent() int64 {
	return s.Counters["refill.grants_sent"]
}

// RequestTimeout is far above the 2 s within which a daemon must answer.
const RequestTimeout = 10 * time.Second

// Status is the reply to GET /v1/status.
type Status struct {
	State           string           `json:"state,omitempty"`
	Explanation     string           `json:"explanation,omitempty"`
	HostID          string           `json:"host_id,omitempty"`
	RingDigest      string           `json:"ring_digest,omitempty"`
	RangeCount      int              `json:"range_count,omitempty"`
	OwnedCount      int              `json:"owned_count,omitempty"`
	FreeCount       int              `json:"free_count,omitempty"`
	MemberCount     int              `json:"member_count,omitempty"`
	LinkCount       int              `json:"link_count,omitempty"`
	FramesSent      int64            `json:"frames_sent,omitempty"`
	BytesSent       int64            `json:"bytes_sent,omitempty"`
	BytesSentBySite map[string]int64 `json:"bytes_sent_by_site,omitempty"`
	Counters        map[string]int64 `json:"counters,omitempty"`
	Pools           []PoolStatus     `json:"pools,omitempty"`
	Conflicts       []Conflict       `json:"conflicts,omitempty"`
}

// PoolStatus is a host's part of one pool.
type PoolStatus struct {
	Name      string `json:"name"`
	FreeCount int    `json:"free_count"`
}

// Conflict is an alarm that a daemon raises when two hosts claim one address.
type Conflict struct {
	Message string `json:"message"`
}

// IsServing reports whether the host has joined its cluster.
func (s Status) IsServing() bool { return s.State == "serving" }

// Allocation is one entry of GET /v1/allocations.
type Allocation struct {
	ID      string     `json:"id"`
	Address netip.Addr `json:"address"`
}

// Range is one entry of GET /v1/ring.
type Range struct {
	First netip.Addr `json:"first"`
	Last  netip.Addr `json:"last"`
	Owner string     `json:"owner"`
}

// Member is one entry of GET /v1/members.
type Member struct {
	OwnedCount int    `json:"owned_count"`
	ID         string `json:"id"`
	Name       string `json:"name"`
	Site       string `json:"site"`
	IsVoter    bool   `json:"voter"`
}

// Client uses a new connection for each request. It is safe for concurrent use.
type Client struct {
	SocketPath string
}

func (c Client) newConnection() *Connection {
	return &Connection{SocketPath: c.SocketPath, Timeout: RequestTimeout}
}

// Allocate requests any address for id.
func (c Client) Allocate(id string) Reply { return c.ClaimAddress(id, netip.Addr{}) }

// ClaimAddress requests address for id.
func (c Client) ClaimAddress(id string, address netip.Addr) Reply {
	connection := c.newConnection()
	defer connection.Close()
	return connection.Allocate(id, address)
}

// AllocateFromPool requests any address of pool for id.
func (c Client) AllocateFromPool(id, pool string) Reply {
	connection := c.newConnection()
	defer connection.Close()
	return connection.sendRequest(AppendPoolAllocation(nil, id, pool, netip.Addr{}), decodeAllocation)
}

// Release frees the address of id.
func (c Client) Release(id string) Reply {
	connection := c.newConnection()
	defer connection.Close()
	return connection.Release(id)
}

// GetStatus returns the status of the daemon.
func (c Client) GetStatus() (Status, error) {
	var status Status
	err := c.getJSON("/v1/status", &status)
	return status, err
}

// ListAllocations returns the allocations that the daemon holds.
func (c Client) ListAllocations() ([]Allocation, error) {
	var body struct {
		Allocations []Allocation `json:"allocations"`
	}
	err := c.getJSON("/v1/allocations", &body)
	return body.Allocations, err
}

// GetRing returns the daemon's ownership map.
func (c Client) GetRing() ([]Range, error) {
	var body struct {
		Ranges []Range `json:"ranges"`
	}
	err := c.getJSON("/v1/ring", &body)
	return body.Ranges, err
}

// ListMembers returns the members of all sites, as the daemon knows them.
func (c Client) ListMembers() ([]Member, error) {
	var body struct {
		Members []Member `json:"members"`
	}
	err := c.getJSON("/v1/members", &body)
	return body.Members, err
}

func (c Client) getJSON(path string, value any) error {
	connection := c.newConnection()
	defer connection.Close()
	reply := connection.sendRequest(appendRequest(nil, fasthttp.MethodGet, path, "", ""), func(response *fasthttp.Response) Reply {
		reply := decodeOutcome(response, fasthttp.StatusOK)
		if reply.Outcome == OK && json.Unmarshal(response.Body(), value) != nil {
			return describeMalformedReply(response)
		}
		return reply
	})
	if reply.Outcome != OK {
		return fmt.Errorf("GET %s on %s: %s %s", path, c.SocketPath, reply.Outcome, reply.Message)
	}
	return nil
}
