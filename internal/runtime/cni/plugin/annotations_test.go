package plugin

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargestAnnotationIsAccepted(t *testing.T) {
	const maxAnnotationBytes = 256 << 10
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	for containerID, text := range map[string]string{"separators": ",", "quotes": `"[{,`, "escapes": "<"} {
		annotation, err := json.Marshal(strings.Repeat(text, maxAnnotationBytes/len(text)))
		require.NoError(t, err)
		config := daemon.formatConfig(`, "runtimeConfig": {"`+annotationsCapability+`": {"data": `+string(annotation)+`}}`, "")
		for _, command := range []string{"ADD", "DEL"} {
			requireResult(t, config, environment{"CNI_COMMAND": command, "CNI_CONTAINERID": containerID})
		}
	}
}
