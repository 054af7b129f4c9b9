package coengage

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	connectTimeout   = 5 * time.Second
	maxPipelineDepth = 256 // A server reads no more requests of a connection before it has answered some.
	// Further connections open only beyond this depth, because requests that share a system call cost less.
	preferredDepth   = 4
	maxResponseBytes = 512 << 20
)

type request struct {
	target string
	body   []byte // JSON, or nil for GET.
	// A slow request has connections of its own, because a response waits for all earlier ones of its connection.
	isSlow       bool
	needsPrimary bool
}

// A callback gets the body of a successful response, an *Error or a connection's error. It must not block.
type callback func(body []byte, err error)

// A server has the connections to one URL.
type server struct {
	url, address, pathPrefix, headers string
	tlsConfig                         *tls.Config // nil for http.
	timeout                           time.Duration

	mutex              sync.Mutex    // Also guards the fields of the connections.
	fastPool, slowPool []*connection // An element is nil until it is needed.
	isClosed           bool
}

type connection struct {
	server     *server
	socket     net.Conn // nil while it connects.
	unsent     []byte
	hasUnsent  chan struct{}
	callbacks  []callback // Of the unanswered requests, in order.
	progressAt time.Time  // The time of the last response, or of the request that followed it.
	isClosed   bool
}

func newServer(address string, config Config) (*server, error) {
	parts, err := url.Parse(address)
	if err != nil || parts.Hostname() == "" || parts.Scheme != "http" && parts.Scheme != "https" {
		return nil, fmt.Errorf("coengage: expected a URL such as http://127.0.0.1:8400, got %q", address)
	}
	if strings.IndexFunc(config.APIKey, func(r rune) bool { return r < ' ' || r > '~' }) >= 0 {
		return nil, errors.New("coengage: APIKey must consist of printable ASCII characters")
	}
	s := &server{
		url:        address,
		address:    parts.Host,
		pathPrefix: strings.TrimRight(parts.EscapedPath(), "/"),
		headers:    " HTTP/1.1\r\nHost: " + parts.Host + "\r\nAccept: " + mediaType + "\r\n",
		timeout:    config.Timeout,
		fastPool:   make([]*connection, config.Connections),
		slowPool:   make([]*connection, config.Connections),
	}
	if parts.Port() == "" {
		s.address = net.JoinHostPort(parts.Hostname(), map[string]string{"http": "80", "https": "443"}[parts.Scheme])
	}
	if config.APIKey != "" {
		s.headers += "Authorization: Bearer " + config.APIKey + "\r\n"
	}
	if parts.Scheme == "https" {
		if s.tlsConfig = config.TLS.Clone(); s.tlsConfig == nil {
			s.tlsConfig = &tls.Config{}
		}
		s.tlsConfig.NextProtos = nil // A proxy must not select HTTP/2.
	}
	return s, nil
}

// send arranges one call of onResponse. A request can't be withdrawn, because later ones follow it.
func (s *server) send(request request, now time.Time, onResponse callback) {
	s.mutex.Lock()
	c, err := s.chooseConnection(request.isSlow, now)
	if err == nil {
		if len(c.callbacks) == 0 {
			c.progressAt = now
		}
		c.callbacks, c.unsent = append(c.callbacks, onResponse), s.appendRequest(c.unsent, request)
		select {
		case c.hasUnsent <- struct{}{}:
		default:
		}
	}
	s.mutex.Unlock()
	if err != nil {
		onResponse(nil, err)
	}
}

// chooseConnection returns the connection with the fewest unanswered requests, or a new one.
func (s *server) chooseConnection(isSlow bool, now time.Time) (*connection, error) {
	if s.isClosed {
		return nil, ErrClosed
	}
	pool, depth := s.fastPool, preferredDepth
	if isSlow {
		pool, depth = s.slowPool, 1
	}
	var best *connection
	freeIndex := -1
	for index, c := range pool {
		if c != nil && len(c.callbacks) != 0 && now.Sub(c.progressAt) > s.timeout {
			c.close(errors.New("no response within the timeout"))
		}
		if c == nil || c.isClosed {
			freeIndex = index
		} else if best == nil || len(c.callbacks) < len(best.callbacks) {
			best = c
		}
	}
	if freeIndex >= 0 && (best == nil || len(best.callbacks) >= depth) {
		best = &connection{server: s, hasUnsent: make(chan struct{}, 1)}
		pool[freeIndex] = best
		go func() { best.closeWithLock(best.writeRequests()) }()
	}
	if len(best.callbacks) >= maxPipelineDepth {
		return nil, &Error{Status: 503, Type: overloadType, Detail: "too many unanswered requests to " + s.url}
	}
	return best, nil
}

func (s *server) appendRequest(data []byte, request request) []byte {
	method := "POST "
	if request.body == nil {
		method = "GET "
	}
	for _, part := range [...]string{method, s.pathPrefix, request.target, s.headers} {
		data = append(data, part...)
	}
	if request.needsPrimary {
		data = append(data, "Coengage-Role: primary\r\n"...)
	}
	if request.body != nil {
		data = append(data, "Content-Type: application/json\r\nContent-Length: "...)
		data = append(strconv.AppendInt(data, int64(len(request.body)), 10), "\r\n"...)
	}
	return append(append(data, "\r\n"...), request.body...)
}

func (s *server) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, pool := range [][]*connection{s.fastPool, s.slowPool} {
		for _, c := range pool {
			if c != nil {
				c.close(ErrClosed)
			}
		}
	}
}

func (s *server) dial() (net.Conn, error) {
	dialer := &net.Dialer{Timeout: connectTimeout}
	if s.tlsConfig == nil {
		return dialer.Dial("tcp", s.address)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: s.tlsConfig}).Dial("tcp", s.address)
}

// writeRequests connects, and then sends all requests that have accumulated in one system call.
func (c *connection) writeRequests() error {
	socket, err := c.server.dial()
	if err != nil {
		return err
	}
	defer socket.Close()
	go func() { c.closeWithLock(c.readResponses(bufio.NewReaderSize(socket, 64<<10))) }()
	var data []byte
	for range c.hasUnsent {
		c.server.mutex.Lock()
		isClosed := c.isClosed
		data, c.unsent, c.socket = c.unsent, data[:0], socket
		c.server.mutex.Unlock()
		if isClosed {
			break
		}
		if _, err := socket.Write(data); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) readResponses(reader *bufio.Reader) error {
	for {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		body, err := readBody(response)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			body, err = nil, decodeError(response.StatusCode, body)
		}
		c.server.mutex.Lock()
		if len(c.callbacks) == 0 {
			c.server.mutex.Unlock()
			return errors.New("a response without a request")
		}
		onResponse := c.callbacks[0]
		c.callbacks[0], c.callbacks, c.progressAt = nil, c.callbacks[1:], time.Now()
		if response.Close {
			c.close(errors.New("the server closed the connection"))
		}
		c.server.mutex.Unlock()
		onResponse(body, err)
	}
}

func readBody(response *http.Response) ([]byte, error) {
	if response.ContentLength > maxResponseBytes {
		return nil, fmt.Errorf("a response exceeds %d bytes", maxResponseBytes)
	}
	if response.ContentLength < 0 { // A proxy's response.
		return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	}
	body := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, body)
	return body, err
}

func (c *connection) closeWithLock(cause error) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	c.close(cause)
}

// close fails the unanswered requests. The caller holds the server's mutex.
func (c *connection) close(cause error) {
	if c.isClosed {
		return
	}
	socket, callbacks := c.socket, c.callbacks
	c.isClosed, c.callbacks = true, nil
	close(c.hasUnsent)
	go func() {
		for _, onResponse := range callbacks {
			onResponse(nil, fmt.Errorf("coengage: %s: %w", c.server.url, cause))
		}
		if socket != nil {
			socket.Close() // Ends a blocked write.
		}
	}()
}
