package coengage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
)

const (
	mediaType     = "application/vnd.coengage.candidates"
	formatVersion = 1
	headerSize    = 16
	idTerminator  = 0xFF

	staleFlag, degradedFlag, sourcesFlag = 1, 2, 4

	overloadType   = "urn:coengage:overload"
	notPrimaryType = "urn:coengage:not-primary"
)

// The bits of Result.Sources.
const (
	SourceU2I2I = 1 << iota
	SourceU2U2I
	SourceFallback
)

// Result holds items or users, best first. Scores and Sources are parallel to IDs.
type Result struct {
	Version      int64
	Stale        bool
	PoolDegraded bool
	IDs          []string
	Scores       []float64
	Sources      []uint8 // nil for similar items and users.
}

// Error is a refusal by a server or a proxy.
type Error struct {
	Status int    `json:"-"`
	Type   string `json:"type"`
	Detail string `json:"detail"`
}

// ErrClosed is the error of a call on a closed Client.
var ErrClosed = errors.New("coengage: the client is closed")

var errMalformed = errors.New("coengage: the response is not in version 1 of " + mediaType)

func (e *Error) Error() string {
	return fmt.Sprintf("coengage: HTTP status %d: %s", e.Status, e.Detail)
}

// IsOverload reports whether a server shed the request. The client's retry budget is then spent: don't retry it.
func (e *Error) IsOverload() bool {
	return e.Status == 429 || e.Type == overloadType
}

func (e *Error) isRetryable() bool {
	return e.Status == 408 || e.Status == 429 || 502 <= e.Status && e.Status <= 504
}

func decodeError(status int, body []byte) *Error {
	refusal := &Error{Status: status}
	if json.Unmarshal(body, refusal) != nil || refusal.Detail == "" {
		refusal.Detail = fmt.Sprintf("%.200q", body)
	}
	return refusal
}

func isDegraded(body []byte) bool {
	return len(body) > 1 && body[1]&degradedFlag != 0
}

func decodeResults(body []byte) ([]Result, error) {
	var results []Result
	for len(body) != 0 {
		if len(body) < headerSize || body[0] != formatVersion {
			return nil, errMalformed
		}
		flags, count := body[1], int(binary.LittleEndian.Uint16(body[2:]))
		size, sourcesStart := int64(binary.LittleEndian.Uint32(body[4:])), headerSize+8*count
		idsStart := sourcesStart
		if flags&sourcesFlag != 0 {
			idsStart += count
		}
		if size < int64(idsStart) || size > int64(len(body)) {
			return nil, errMalformed
		}
		result := Result{
			Version:      int64(binary.LittleEndian.Uint64(body[8:])),
			Stale:        flags&staleFlag != 0,
			PoolDegraded: flags&degradedFlag != 0,
			IDs:          make([]string, count),
			Scores:       make([]float64, count),
		}
		if flags&sourcesFlag != 0 {
			result.Sources = append([]uint8{}, body[sourcesStart:idsStart]...)
		}
		text := string(body[idsStart:size]) // All IDs share this allocation.
		for index := range result.IDs {
			length := strings.IndexByte(text, idTerminator)
			if length < 0 {
				return nil, errMalformed
			}
			result.IDs[index], text = text[:length], text[length+1:]
			result.Scores[index] = math.Float64frombits(binary.LittleEndian.Uint64(body[headerSize+8*index:]))
		}
		results, body = append(results, result), body[size:]
	}
	return results, nil
}
