package gc

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	runtimeServiceURL = "http://localhost/runtime.v1.RuntimeService/"
	// frameHeaderBytes is gRPC's compression flag and 32-bit message length.
	frameHeaderBytes = 5
	// itemsField is ListPodSandboxResponse.items, and idField is PodSandbox.id.
	itemsField, idField protowire.Number = 1, 1
)

// listSandboxIDs returns the ID of every pod sandbox, in any state.
func listSandboxIDs(ctx context.Context, socket runtimeSocket) ([]string, error) {
	// An empty message is a request without a filter.
	reply, err := callRuntimeService(ctx, socket, "ListPodSandbox", nil)
	if err != nil {
		return nil, err
	}
	return decodeSandboxIDs(reply)
}

// callRuntimeService makes a unary gRPC call directly, because linking grpc and cri-api adds 4.5 MB of
// resident memory to every daemon. See journal/reconciliation.md.
func callRuntimeService(ctx context.Context, socket runtimeSocket, method string, message []byte) ([]byte, error) {
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, runtimeServiceURL+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("TE", "trailers")
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	frame, header, err := socket.sendRequest(request, &protocols)
	if err != nil {
		return nil, err
	}
	if status := header.Get("Grpc-Status"); status != "0" {
		return nil, fmt.Errorf("%s returned gRPC status %q: %q", method, status, header.Get("Grpc-Message"))
	}
	if len(frame) < frameHeaderBytes || frame[0] != 0 || int(binary.BigEndian.Uint32(frame[1:])) != len(frame)-frameHeaderBytes {
		return nil, fmt.Errorf("%s returned %d bytes, which are not one uncompressed gRPC message", method, len(frame))
	}
	return frame[frameHeaderBytes:], nil
}

func decodeSandboxIDs(message []byte) ([]string, error) {
	sandboxes, err := decodeBytesField(message, itemsField)
	if err != nil {
		return nil, err
	}
	ids := make([]string, len(sandboxes))
	for index, sandbox := range sandboxes {
		values, err := decodeBytesField(sandbox, idField)
		if err != nil {
			return nil, err
		}
		if len(values) != 1 {
			return nil, fmt.Errorf("sandbox %d has %d IDs, expected 1", index, len(values))
		}
		ids[index] = string(values[0])
	}
	return ids, nil
}

// decodeBytesField returns each value of a length-delimited field of message.
func decodeBytesField(message []byte, field protowire.Number) (values [][]byte, err error) {
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		if number == field {
			if wireType != protowire.BytesType {
				return nil, fmt.Errorf("field %d has wire type %d, expected %d", field, wireType, protowire.BytesType)
			}
			_, _, tagLength := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagLength:])
			values = append(values, value)
		}
		message = message[length:]
	}
	return values, nil
}
