package coengage

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const testTimeout = 2 * time.Minute

var background = context.Background()

func encodeResult(version int64, ids ...string) []byte {
	data := binary.LittleEndian.AppendUint16([]byte{1, staleFlag | sourcesFlag}, uint16(len(ids)))
	data = binary.LittleEndian.AppendUint64(append(data, 0, 0, 0, 0), uint64(version))
	for range ids {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(0.25))
	}
	data = append(data, strings.Repeat("\x03", len(ids))+strings.Join(append(ids, ""), "\xff")...)
	binary.LittleEndian.PutUint32(data[4:], uint32(len(data)))
	return data
}

type handler func(http.ResponseWriter, *http.Request, parameters)

func echoUser(w http.ResponseWriter, _ *http.Request, values parameters) {
	w.Write(encodeResult(7, values.UserID))
}

func createRefusal(status int, problemType string) handler {
	return func(w http.ResponseWriter, _ *http.Request, _ parameters) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"type": %q, "detail": "refused"}`, problemType)
	}
}

func (handle handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var values parameters
	json.NewDecoder(r.Body).Decode(&values)
	handle(w, r, values)
}

func createClient(t *testing.T, config Config, handlers ...handler) *Client {
	for _, handle := range handlers {
		server := httptest.NewServer(handle)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	if config.Timeout == 0 {
		config.Timeout = testTimeout
	}
	client, err := NewClient(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func checkEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}

func runConcurrently(count int, run func(number int)) {
	var group sync.WaitGroup
	for number := 0; number < count; number++ {
		group.Add(1)
		go func(number int) { defer group.Done(); run(number) }(number)
	}
	group.Wait()
}

func checkEchoes(t *testing.T, client *Client, concurrency int) {
	runConcurrently(concurrency, func(number int) {
		for step := 0; step < 10; step++ {
			userID := fmt.Sprint(number, " ", step)
			result, err := client.Recommend(background, userID, Options{})
			checkEqual(t, []any{result.IDs, err}, []any{[]string{userID}, nil})
		}
	})
}

func TestSlotsMatchTheManual(t *testing.T) {
	checkEqual(t, []uint8{computeSlot("42"), computeSlot("zoë@example.com")}, []uint8{5, 150})
}

func TestTruncatedAndUnknownFormatsAreErrors(t *testing.T) {
	body := encodeResult(1<<52, "a\x00é", "b")
	results, _ := decodeResults(body)
	checkEqual(t, results, []Result{{1 << 52, true, false, []string{"a\x00é", "b"}, []float64{0.25, 0.25}, []uint8{3, 3}}})
	for size := 1; size < len(body); size++ {
		_, err := decodeResults(body[:size])
		checkEqual(t, err, errMalformed)
	}
	for _, index := range []int{0, 2, 4, len(body) - 1} {
		changed := append([]byte{}, body...)
		changed[index]++
		_, err := decodeResults(changed)
		checkEqual(t, err, errMalformed)
	}
}

func TestCallsShareOneConnection(t *testing.T) {
	var addresses sync.Map
	client := createClient(t, Config{Connections: 1}, func(w http.ResponseWriter, r *http.Request, values parameters) {
		address, _ := addresses.LoadOrStore("first", r.RemoteAddr)
		checkEqual(t, r.RemoteAddr, address)
		echoUser(w, r, values)
	})
	checkEchoes(t, client, 100)
}

func TestTheHighestVersionIsSent(t *testing.T) {
	client := createClient(t, Config{}, func(w http.ResponseWriter, r *http.Request, values parameters) {
		w.Write(encodeResult(values.MinVersion+5, r.URL.Query().Get("min_version")))
	})
	client.Recommend(background, "a", Options{})
	result, _ := client.GetSimilarItems(background, "a", Options{})
	checkEqual(t, result.Version, int64(10))
	for step := 0; step < 2; step++ { // These return version 5, which lowers nothing.
		result, _ = client.GetSimilarUsers(background, "a", 1)
		checkEqual(t, result.IDs, []string{"10"})
	}
}

func TestFaultyServersFailNoCall(t *testing.T) {
	isFinished := make(chan struct{})
	defer close(isFinished)
	for name, faulty := range map[string]handler{
		"silent":      func(http.ResponseWriter, *http.Request, parameters) { <-isFinished },
		"resetting":   func(http.ResponseWriter, *http.Request, parameters) { panic(http.ErrAbortHandler) },
		"unavailable": createRefusal(503, "about:blank"),
		"follower":    createRefusal(503, notPrimaryType),
		"draining": func(w http.ResponseWriter, r *http.Request, values parameters) {
			w.Header().Set("Connection", "close")
			echoUser(w, r, values)
		},
	} {
		t.Log(name)
		checkEchoes(t, createClient(t, Config{}, faulty, faulty, echoUser), 30)
	}
}

func TestAListOfOnlyFollowersIsRead(t *testing.T) {
	follow := func(w http.ResponseWriter, r *http.Request, values parameters) {
		if r.Header.Get("Coengage-Role") == "primary" {
			createRefusal(503, notPrimaryType)(w, r, values)
		} else {
			echoUser(w, r, values)
		}
	}
	checkEchoes(t, createClient(t, Config{}, follow, follow), 3)

	var isPrimaryDown atomic.Bool
	client := createClient(t, Config{}, follow, func(w http.ResponseWriter, r *http.Request, values parameters) {
		if isPrimaryDown.Load() {
			panic(http.ErrAbortHandler)
		}
		echoUser(w, r, values)
	})
	checkEchoes(t, client, 3)
	isPrimaryDown.Store(true)
	client.timeout = 300 * time.Millisecond
	if _, err := client.Recommend(background, "a", Options{}); err == nil {
		t.Error("a follower answered after the primary")
	}
}

func TestRetriesOfShedCallsHaveABudget(t *testing.T) {
	var attemptCount atomic.Int64
	client := createClient(t, Config{}, func(w http.ResponseWriter, r *http.Request, values parameters) {
		attemptCount.Add(1)
		createRefusal(503, overloadType)(w, r, values)
	})
	runConcurrently(200, func(int) {
		_, err := client.Recommend(background, "a", Options{})
		var refusal *Error
		checkEqual(t, errors.As(err, &refusal) && refusal.IsOverload(), true)
	})
	if count := attemptCount.Load(); count < 200+100 || count > 200+100+20 {
		t.Errorf("200 calls made %d attempts", count)
	}
}

func TestHedgesHaveABudgetUnlessTheServerIsDown(t *testing.T) {
	b, start := newBalancer([]*endpoint{{}, {}}), time.Now()
	c := &call{pending: b.endpoints[:1], tried: b.endpoints[:1], hedgeDelay: minHedgeDelay, attemptedAt: start}
	countHedges := func(wait time.Duration) (count int) {
		for step := 0; step < 300; step++ {
			count += toInt(b.chooseHedge(c, start.Add(wait)) == b.endpoints[1])
		}
		return count
	}
	b.endpoints[0].receivedAt = start.Add(minHedgeDelay)
	checkEqual(t, countHedges(minHedgeDelay), 0)
	checkEqual(t, countHedges(2*minHedgeDelay), 100)
	checkEqual(t, countHedges(time.Second), 300)
}

func TestASlowReplicaGetsOnlyProbesUntilItRecovers(t *testing.T) {
	b, now := newBalancer([]*endpoint{{}, {}, {}}), time.Now()
	countCalls := func(latency time.Duration) (count int) {
		for step := 0; step < 3000; step++ {
			e := b.chooseEndpoint(&call{}, b.endpoints, now)
			isFirst := toInt(e == b.endpoints[0])
			e.recordStart(now)
			b.recordOutcome(outcome{endpoint: e}, []time.Duration{2 * time.Millisecond, latency}[isFirst], false, now)
			count += isFirst
		}
		return count
	}
	if slowCount, recoveredCount := countCalls(10*time.Millisecond), countCalls(2*time.Millisecond); slowCount > 30 || recoveredCount < 600 {
		t.Errorf("of 3,000 calls, it got %d while slow, and then %d", slowCount, recoveredCount)
	}
}

func TestErrorsEndACall(t *testing.T) {
	client := createClient(t, Config{}, createRefusal(400, "about:blank"))
	_, err := client.Recommend(background, "a", Options{})
	checkEqual(t, err, &Error{400, "about:blank", "refused"})
	_, err = client.Recommend(background, "a", Options{SeedItems: []string{"\xff"}})
	checkEqual(t, strings.Contains(err.Error(), "must be UTF-8"), true)
	client.Close()
	_, err = client.Recommend(background, "a", Options{})
	checkEqual(t, err, ErrClosed)

	ctx, cancel := context.WithCancel(background)
	client = createClient(t, Config{}, func(http.ResponseWriter, *http.Request, parameters) { cancel(); panic(http.ErrAbortHandler) })
	_, err = client.Recommend(ctx, "a", Options{})
	checkEqual(t, err, context.Canceled)
	for _, config := range []Config{{}, {Endpoints: []string{"localhost:1"}}, {Endpoints: []string{"http://localhost"}, APIKey: "a\r\n"}} {
		_, err = NewClient(config)
		checkEqual(t, err != nil, true)
	}
}

func TestTLSWithAnAPIKeyAndAPathPrefix(t *testing.T) {
	server := httptest.NewTLSServer(handler(func(w http.ResponseWriter, r *http.Request, _ parameters) {
		w.Write(encodeResult(1, r.URL.Path, r.Header.Get("Authorization"), strings.Repeat("x", 5000))) // Chunked.
	}))
	defer server.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	client := createClient(t, Config{Endpoints: []string{server.URL + "/prefix/"}, APIKey: "key", TLS: &tls.Config{RootCAs: authorities}})
	result, err := client.Recommend(background, "a", Options{})
	checkEqual(t, []any{result.IDs, err}, []any{[]string{"/prefix/v1/recommendations", "Bearer key", strings.Repeat("x", 5000)}, nil})
}
