package bird

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const protocolsReply = `2002-Name       Proto      Table      State  Since         Info
1002-device1    Device     ---        up     20:00:00.000  
1006-
1002-192.0.2.1  BGP        ---        up     20:00:01.000  Established   
1006-  Description:    The BGP session of rack a1
   BGP state:          Established
     Neighbor address: 192.0.2.1
   Channel ipv4
     State:          UP
     Routes:         3 imported, 2 exported, 1 preferred
   Channel ipv6
     State:          DOWN
 
1002-static1    Static     master4    up     20:00:00.000  
1006-  Channel ipv4
     State:          UP
     Routes:         9 imported, 0 exported, 9 preferred
 
1002-192.0.2.2  BGP        ---        start  20:00:00.000  Active        Socket: Connection refused
1006-  BGP state:          Active
 
1002-disabled   BGP        ---        down   20:00:00.000  
1006-
0000 
`

func readText(text string) ([]string, error) {
	return readReply(bufio.NewScanner(strings.NewReader(text)))
}

func TestReplyListsOnlyBGPSessions(t *testing.T) {
	reply, err := readText(protocolsReply)
	require.NoError(t, err)
	require.Equal(t, []Session{
		{"192.0.2.1", true, "Established", map[string]int{"ipv4": 3}},
		{"192.0.2.2", false, "Active Socket: Connection refused", map[string]int{}},
		{"disabled", false, "down", map[string]int{}},
	}, parseSessions(reply))
}

func TestFailedOrTruncatedReplyIsAnError(t *testing.T) {
	_, err := readText("0002-Reading configuration\n8002 bird.conf:3:1 syntax error\n")
	require.EqualError(t, err, "bird.conf:3:1 syntax error")
	_, err = readText(strings.TrimSuffix(protocolsReply, "0000 \n"))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func FuzzReply(f *testing.F) {
	f.Add(protocolsReply)
	f.Fuzz(func(t *testing.T, text string) {
		reply, _ := readText(text)
		for _, session := range parseSessions(reply) {
			require.Contains(t, text, session.Name)
			require.NotEmpty(t, session.Detail)
		}
	})
}
