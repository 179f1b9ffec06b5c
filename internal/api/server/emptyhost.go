package server

import (
	"bytes"
	"io"
	"net"

	"ringlet/internal/api"
)

// AcceptEmptyHost makes the server accept an empty Host header in the first request
// of a connection. HTTP allows it and Docker 20.10 sends it, but fasthttp refuses it.
func (s *Server) AcceptEmptyHost() { s.acceptsEmptyHost = true }

// emptyHostReader fills in the Host header of the first request.
type emptyHostReader struct {
	connection net.Conn
	// rest is nil until the header has been read.
	rest io.Reader
}

func (r *emptyHostReader) Read(buffer []byte) (int, error) {
	if r.rest == nil {
		var header []byte
		for !bytes.Contains(header, []byte("\r\n\r\n")) && len(header) < api.MaxHeaderBytes {
			count, err := r.connection.Read(buffer)
			if err != nil {
				return 0, err
			}
			header = append(header, buffer[:count]...)
		}
		header = bytes.Replace(header, []byte("\r\nHost: \r\n"), []byte("\r\nHost: ringlet\r\n"), 1)
		r.rest = io.MultiReader(bytes.NewReader(header), r.connection)
	}
	return r.rest.Read(buffer)
}
