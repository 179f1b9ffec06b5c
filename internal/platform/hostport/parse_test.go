package hostport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRecordOmitsAnIncompleteLine(t *testing.T) {
	expected := Mapping{"udp", netip.MustParseAddrPort("[::]:53"), netip.MustParseAddrPort("[fd00::9]:5353")}
	require.Equal(t, []Mapping{expected}, parseRecord(expected.String()+"\ntcp 0.0.0.0:8080 10.32.0.9:8"))
}

func TestChainWithALiveMappingLosesOnlyItsStaleOne(t *testing.T) {
	const saved = `*nat
:CNI-DN-a - [0:0]
-A PREROUTING -p tcp -m tcp --dport 22 -j DNAT --to-destination 10.32.0.9:22
-A CNI-DN-a -p tcp -m tcp --dport 80 -j DNAT --to-destination 10.32.0.9:80
-A CNI-DN-a -p tcp -m tcp --dport 80 -j DNAT --to-destination 10.32.0.90:80
-A CNI-DN-b -s 127.0.0.1/32 -p tcp -m tcp --dport 81 -j CNI-HOSTPORT-SETMARK
-A CNI-DN-b -p tcp -m tcp --dport 81 -j DNAT --to-destination 10.32.0.9:80
-A CNI-HOSTPORT-DNAT -p tcp -m multiport --dports 80 -j CNI-DN-a
-A CNI-HOSTPORT-DNAT -p tcp -m comment --comment "id: \"b\"" -j CNI-DN-b
-A CNI-HOSTPORT-DNAT -p udp -j CNI-DN-b
COMMIT
`
	isStale := matchAddresses([]netip.Addr{netip.MustParseAddr("10.32.0.9")})
	require.Equal(t, `*nat
-D CNI-DN-a -p tcp -m tcp --dport 80 -j DNAT --to-destination 10.32.0.9:80
-D CNI-DN-b -s 127.0.0.1/32 -p tcp -m tcp --dport 81 -j CNI-HOSTPORT-SETMARK
-D CNI-DN-b -p tcp -m tcp --dport 81 -j DNAT --to-destination 10.32.0.9:80
-D CNI-HOSTPORT-DNAT -p tcp -m comment --comment "id: \"b\"" -j CNI-DN-b
-D CNI-HOSTPORT-DNAT -p udp -j CNI-DN-b
-X CNI-DN-b
COMMIT
`, formatDeletions(selectStaleRules(parseSavedRules(saved), isStale)))
}

func FuzzParsers(f *testing.F) {
	f.Add([]byte("tcp 0.0.0.0:8080 10.32.0.9:80\n"))
	f.Add([]byte("-A CNI-DN-a -j DNAT --to-destination [fd00::9]:80\n"))
	f.Add([]byte(translateDestination(netip.MustParseAddr("10.32.0.9"), lookUpPort(anonymousMapName, 1))))
	f.Add(append(make([]byte, 88), append([]byte{112, 0, 200, 0}, make([]byte, 200)...)...))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, mapping := range parseRecord(string(content)) {
			require.Equal(t, []Mapping{mapping}, parseRecord(mapping.String()+"\n"))
		}
		for _, parsed := range parseSavedRules(string(content)) {
			require.Contains(t, parsed.group, portmapChainPrefix)
		}
		for _, family := range []uint8{unix.NFPROTO_IPV4, unix.NFPROTO_IPV6} {
			(&rule{family: family}).decodeAction(content)
			decodeLegacyEntries(family, content)
		}
	})
}
