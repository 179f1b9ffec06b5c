package bgp

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"text/template"
)

// These addresses of a Peer stand for each next hop of the node's default routes.
const (
	ipv4Gateway = "ipv4-gateway"
	ipv6Gateway = "ipv6-gateway"
)

// Values is the chart's value routing.bgp.
type Values struct {
	LocalASN        uint32
	HoldTimeSeconds int
	Peers           []Peer
}

// Peer is a router, or one router per gateway.
type Peer struct {
	Address string
	// LocalASN overrides that of Values unless it is 0.
	ASN, LocalASN uint32
	NodeSelector  map[string]string
}

// nodeFacts are the inputs of the configuration that can change while a pod runs.
type nodeFacts struct {
	Labels map[string]string `json:"labels"`
	// Blocks holds the cluster's blocks and its IPv6 prefix.
	Blocks []netip.Prefix `json:"blocks"`
	// Gateways are not saved, so that a new pod forgets an uplink that was removed.
	Gateways []gateway `json:"-"`
}

type session struct {
	// Address has a zone only if it is link-local.
	Address       netip.Addr
	ASN, LocalASN uint32
}

// listSessions returns one session per router that the node peers with. The first matching Peer decides.
func (v Values) listSessions(facts nodeFacts) (sessions []session, _ error) {
	for index, peer := range v.Peers {
		addresses, err := peer.resolveAddress(facts.Gateways)
		if err != nil {
			return nil, fmt.Errorf("routing.bgp.peers[%d].address: %w", index, err)
		}
		for _, address := range addresses {
			isListed := slices.ContainsFunc(sessions, func(other session) bool { return other.Address == address })
			if !isListed && peer.selectsNode(facts.Labels) {
				sessions = append(sessions, session{address, peer.ASN, cmp.Or(peer.LocalASN, v.LocalASN)})
			}
		}
	}
	return sessions, nil
}

func (p Peer) selectsNode(labels map[string]string) bool {
	for name, expected := range p.NodeSelector {
		if actual, hasLabel := labels[name]; !hasLabel || actual != expected {
			return false
		}
	}
	return true
}

func (p Peer) isGateway() bool { return p.Address == ipv4Gateway || p.Address == ipv6Gateway }

func (p Peer) resolveAddress(gateways []gateway) (addresses []netip.Addr, _ error) {
	if !p.isGateway() {
		address, err := netip.ParseAddr(p.Address)
		return []netip.Addr{address}, err
	}
	for _, next := range gateways {
		address := next.Address
		if address.IsLinkLocalUnicast() {
			address = address.WithZone(next.Interface) // An IPv4 address takes no zone.
		}
		if address.Is4() == (p.Address == ipv4Gateway) {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

//go:embed bird.conf.tmpl
var configText string

var (
	configTemplate = template.Must(
		template.New("bird.conf").Funcs(template.FuncMap{"formatName": formatName}).Parse(configText))
	// passwordPattern excludes what a string of BIRD cannot hold. 80 bytes are the kernel's limit.
	passwordPattern = regexp.MustCompile(`^[ !#-\[\]-~]{0,80}$`)
	// nonSymbolPattern matches what a quoted symbol of BIRD cannot hold.
	nonSymbolPattern = regexp.MustCompile(`[^0-9A-Za-z.:]`)
)

// formatName returns the name of a session, which `ringlet status` shows.
func formatName(address netip.Addr) string {
	return nonSymbolPattern.ReplaceAllString(address.String(), "-")
}

// formatConfig returns the configuration of BIRD. password is the contents of the Secret, or "".
func (v Values) formatConfig(facts nodeFacts, hostIP netip.Addr, password string) (string, error) {
	password = strings.TrimRight(strings.TrimPrefix(password, "\ufeff"), "\r\n")
	if !passwordPattern.MatchString(password) {
		return "", errors.New("the password in routing.bgp.passwordSecret must have at most 80 printable ASCII " +
			"characters, without a double quote or a backslash")
	}
	sessions, err := v.listSessions(facts)
	if err != nil {
		return "", err
	}
	routerID := hostIP.String()
	if !hostIP.Is4() {
		routerID = fmt.Sprint(crc32.ChecksumIEEE(hostIP.AsSlice()))
	}
	blocks := map[string][]string{"ipv4": nil, "ipv6": nil}
	for _, block := range facts.Blocks {
		family := "ipv6"
		if block.Addr().Is4() {
			family = "ipv4"
		}
		blocks[family] = append(blocks[family], block.String()+"+")
	}
	var config strings.Builder
	err = configTemplate.Execute(&config, map[string]any{
		"RouterID": routerID, "Blocks": blocks, "Sessions": sessions,
		"Password": password, "HoldTime": v.HoldTimeSeconds,
	})
	return config.String(), err
}
