package server

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

const jsonContentType = "application/json"

// ReadJSON decodes the request's body into target, which an empty body leaves
// unchanged. It refuses unknown fields, since a misspelled "address" would
// otherwise allocate an arbitrary one.
func ReadJSON(request *fasthttp.RequestCtx, target any) error {
	if request.Request.Header.ContentLength() == 0 {
		return nil
	}
	body := bytes.TrimSpace(bytes.TrimPrefix(request.PostBody(), []byte("\ufeff")))
	if len(body) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return api.NewError(api.InvalidRequest, "invalid JSON body: %.300v", err)
	}
	if decoder.InputOffset() != int64(len(body)) {
		return api.NewError(api.InvalidRequest, "invalid JSON body: unexpected data after byte %d", decoder.InputOffset())
	}
	return nil
}

// WriteJSON sets value as the body of a 200 reply.
func WriteJSON(request *fasthttp.RequestCtx, value any) error {
	return encodeBody(&request.Response, value)
}

// StreamJSONList replies with an object whose only field is a list, without
// holding the encoded list in memory.
func StreamJSONList[Element any](request *fasthttp.RequestCtx, field string, elements iter.Seq[Element]) {
	request.SetContentType(jsonContentType)
	request.SetBodyStreamWriter(func(writer *bufio.Writer) {
		// A bufio.Writer keeps its first error, and the next Encode returns it.
		_, _ = fmt.Fprintf(writer, "{%q:[", field)
		encoder, separator := json.NewEncoder(writer), ""
		for element := range elements {
			_, _ = writer.WriteString(separator)
			if encoder.Encode(element) != nil {
				return
			}
			separator = ","
		}
		_, _ = writer.WriteString("]}\n")
	})
}

func encodeBody(response *fasthttp.Response, value any) error {
	response.Header.SetContentType(jsonContentType)
	encoder := json.NewEncoder(response.BodyWriter())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func writeError(response *fasthttp.Response, failure *api.Error) {
	response.ResetBody()
	response.SetStatusCode(getHTTPStatus(failure.Code))
	_ = encodeBody(response, failure) // Encoding two strings into memory cannot fail.
}

func getHTTPStatus(code api.Code) int {
	switch code {
	case api.InvalidRequest:
		return fasthttp.StatusBadRequest
	case api.NotFound:
		return fasthttp.StatusNotFound
	case api.AddressInUse, api.OperationFailed:
		return fasthttp.StatusConflict
	default:
		return fasthttp.StatusServiceUnavailable
	}
}
