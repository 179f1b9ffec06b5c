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
 192.0.2.1  BGP        ---        up     20:00:01.000  Established   
 192.0.2.2  BGP        ---        start  20:00:00.000  Active        Socket: Connection refused
 disabled   BGP        ---        down   20:00:00.000  
0000 
`

func readText(text string) ([]string, error) {
	return readReply(bufio.NewScanner(strings.NewReader(text)))
}

func TestReplyListsOnlyBGPSessions(t *testing.T) {
	reply, err := readText(protocolsReply)
	require.NoError(t, err)
	require.Equal(t, []Session{
		{"192.0.2.1", true, "Established"}, {"192.0.2.2", false, "Active Socket: Connection refused"}, {"disabled", false, "down"},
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
