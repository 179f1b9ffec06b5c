// Package bird talks to the control socket of the routing daemon BIRD.
package bird

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// commandTimeout exceeds the time for which BIRD scans a large kernel table without answering.
const commandTimeout = 10 * time.Second

// codePattern matches the start of a reply's line. A space after the code marks the last line.
var codePattern = regexp.MustCompile(`^[0-9]{4}[- ]`)

var errNetworkNotFound = errors.New("network not found")

// Session is one protocol of the type BGP.
type Session struct {
	Name          string
	IsEstablished bool
	// Detail is the session's state and last error, such as "Active Socket: Connection refused".
	Detail string
	// ImportedCounts has the number of accepted routes for each family that the session carries: "ipv4" or "ipv6".
	ImportedCounts map[string]int
}

// RunCommand returns the lines of the reply, without their codes.
func RunCommand(socketPath, command string) ([]string, error) {
	connection, err := net.DialTimeout("unix", socketPath, commandTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	lines := bufio.NewScanner(connection)
	deadlineErr := connection.SetDeadline(time.Now().Add(commandTimeout))
	_, greetingErr := readReply(lines)
	_, writeErr := fmt.Fprintln(connection, command)
	if err := cmp.Or(deadlineErr, greetingErr, writeErr); err != nil {
		return nil, err
	}
	return readReply(lines)
}

func readReply(lines *bufio.Scanner) (reply []string, _ error) {
	for lines.Scan() {
		code := codePattern.FindString(lines.Text())
		reply = append(reply, strings.TrimSpace(lines.Text()[len(code):]))
		if !strings.HasSuffix(code, " ") {
			continue
		}
		// The codes from 8000 up are errors.
		if code == "8001 " {
			return nil, errNetworkNotFound
		} else if code >= "8" {
			return nil, errors.New(reply[len(reply)-1])
		}
		return reply, nil
	}
	return nil, cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// ListSessions returns the configured BGP sessions.
func ListSessions(socketPath string) ([]Session, error) {
	reply, err := RunCommand(socketPath, "show protocols all")
	return parseSessions(reply), err
}

// HasRoute reports whether a route in any of BIRD's tables contains address.
func HasRoute(socketPath string, address netip.Addr) (bool, error) {
	_, err := RunCommand(socketPath, "show route for "+address.String()+" table all primary")
	if errors.Is(err, errNetworkNotFound) {
		return false, nil
	}
	return err == nil, err
}

func parseSessions(reply []string) (sessions []Session) {
	// family is that of the current channel, or "" outside the channels of a session.
	family, isInSession := "", false
	for _, line := range reply {
		switch fields := strings.Fields(line); {
		case len(fields) == 0: // An empty line ends each protocol.
			family, isInSession = "", false
		// The columns are Name, Proto, Table, State, Since and Info.
		case len(fields) >= 5 && fields[1] == "BGP" && !isInSession:
			isInSession = true
			sessions = append(sessions, Session{
				Name: fields[0], IsEstablished: fields[3] == "up",
				Detail: cmp.Or(strings.Join(fields[5:], " "), fields[3]), ImportedCounts: map[string]int{},
			})
		case len(fields) == 2 && fields[0] == "Channel" && isInSession:
			family = fields[1]
		// Only a channel that is not down has this line.
		case len(fields) >= 2 && fields[0] == "Routes:" && family != "":
			sessions[len(sessions)-1].ImportedCounts[family], _ = strconv.Atoi(fields[1])
		}
	}
	return sessions
}
