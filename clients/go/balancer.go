package coengage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand"
	"sync"
	"time"
)

const (
	// Each server is asked for its slots when both this time has passed and this many requests per server were sent.
	refreshInterval     = 5 * time.Second
	refreshRequestCount = 100

	minAvoidance, maxAvoidance = 20 * time.Millisecond, time.Second // It doubles with each failure.
	degradedAvoidance          = 500 * time.Millisecond
	followerAvoidance          = time.Minute

	// A replica whose mean latency exceeds twice the best one's by slowMargin gets one in probeInterval requests.
	slowMargin    = time.Millisecond
	probeInterval = 200

	unroutedCandidateCount = 4
)

// An endpoint is a server with what its responses have shown. The balancer's mutex guards that.
type endpoint struct {
	*server
	firstSlot, endSlot int
	outstandingCount   int
	skippedCount       int
	meanLatency        time.Duration
	receivedAt         time.Time
	avoidance          time.Duration // Nonzero from a failure or a degraded response until the next normal response.
	avoidedUntil       time.Time
	isDown             bool // The last failure was not overload.
	isFollower         bool
}

// A balancer chooses the endpoints of attempts.
type balancer struct {
	endpoints []*endpoint

	mutex                    sync.Mutex
	owners                   [256][]*endpoint // By slot.
	requestCount             int              // Since the last refresh.
	refreshedAt              time.Time
	medianLatency            time.Duration
	retryBudget, hedgeBudget budget
	needsPrimary             bool // Requests have the header that followers refuse.
	hasSucceeded             bool
	random                   *rand.Rand
}

func newBalancer(endpoints []*endpoint) *balancer {
	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	return &balancer{endpoints: endpoints, random: random, medianLatency: time.Millisecond, needsPrimary: len(endpoints) > 1}
}

func computeSlot(id string) uint8 {
	state := uint64(len(id)+1) * 0x9E3779B97F4A7C15
	for start := 0; start < len(id); start += 8 {
		var word [8]byte
		copy(word[:], id[start:])
		state ^= binary.LittleEndian.Uint64(word[:])
		state = (state ^ state>>30) * 0xBF58476D1CE4E5B9
		state = (state ^ state>>27) * 0x94D049BB133111EB
		state ^= state >> 31
	}
	return uint8(state >> 56)
}

// recordCall counts a call toward the budgets and the next refresh of the slots, and returns its hedge delay.
func (b *balancer) recordCall(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryBudget.recordCall()
	b.hedgeBudget.recordCall()
	b.requestCount++
	if count := len(b.endpoints); count > 1 && b.requestCount > refreshRequestCount*count && now.Sub(b.refreshedAt) > refreshInterval {
		b.requestCount, b.refreshedAt = 0, now
		for _, e := range b.endpoints {
			go b.refreshSlots(e, request{target: "/readyz", isSlow: true, needsPrimary: b.needsPrimary})
		}
	}
	if delay := hedgeLatencyFactor * b.medianLatency; delay > minHedgeDelay {
		return delay
	}
	return minHedgeDelay
}

func (b *balancer) refreshSlots(e *endpoint, request request) {
	e.send(request, time.Now(), func(body []byte, err error) {
		var readiness struct{ Slots [2]int }
		if err != nil || json.Unmarshal(body, &readiness) != nil {
			readiness.Slots = [2]int{}
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if readiness.Slots == [2]int{e.firstSlot, e.endSlot} {
			return
		}
		e.firstSlot, e.endSlot = readiness.Slots[0], readiness.Slots[1]
		for slot := range b.owners {
			b.owners[slot] = nil
			for _, owner := range b.endpoints {
				if owner.firstSlot <= slot && slot < owner.endSlot {
					b.owners[slot] = append(b.owners[slot], owner)
				}
			}
		}
	})
}

// listCandidates returns the servers of the user's shard unless all are down, because others would forward to them.
func (b *balancer) listCandidates(c *call, now time.Time) []*endpoint {
	if c.userID != "" {
		owners := b.owners[computeSlot(c.userID)]
		for _, owner := range owners {
			if !owner.isDown || now.After(owner.avoidedUntil) && countOccurrences(c.tried, owner) == 0 {
				return owners
			}
		}
	}
	if count := len(b.endpoints); count > unroutedCandidateCount && len(c.tried) == 0 {
		var sample []*endpoint
		for step, start := 0, b.random.Intn(count); step < count && len(sample) < unroutedCandidateCount; step++ {
			if e := b.endpoints[(start+step)%count]; now.After(e.avoidedUntil) {
				sample = append(sample, e)
			}
		}
		if sample != nil {
			return sample
		}
	}
	return b.endpoints
}

// chooseEndpoint returns the best candidate that has no pending attempt of the call, or nil.
func (b *balancer) chooseEndpoint(c *call, candidates []*endpoint, now time.Time) *endpoint {
	minLatency := time.Hour
	for _, e := range candidates {
		if e.meanLatency != 0 && e.meanLatency < minLatency && e.avoidance == 0 {
			minLatency = e.meanLatency
		}
	}
	var best *endpoint
	var bestRank [6]int
	for step, start := 0, b.random.Intn(len(candidates)); step < len(candidates); step++ {
		e := candidates[(start+step)%len(candidates)]
		isAvoided, needsProbe := now.Before(e.avoidedUntil), e.skippedCount >= probeInterval && e.outstandingCount == 0
		rank := [...]int{
			countOccurrences(c.tried, e),
			toInt(isAvoided) + toInt(isAvoided && e.isDown) + toInt(isAvoided && e.isFollower),
			toInt(e.isDown && e.outstandingCount != 0),
			toInt(!needsProbe),
			toInt(e.meanLatency > 2*minLatency+slowMargin),
			e.outstandingCount,
		}
		e.skippedCount++
		if countOccurrences(c.pending, e) == 0 && (best == nil || isLess(rank, bestRank)) {
			best, bestRank = e, rank
		}
	}
	return best
}

// recordStart counts an attempt. If the endpoint has failed, only this attempt tests whether it has recovered.
func (e *endpoint) recordStart(now time.Time) {
	if e.skippedCount >= probeInterval {
		e.meanLatency = 0 // The probe's latency replaces it.
	}
	e.outstandingCount, e.skippedCount = e.outstandingCount+1, 0
	if e.avoidance != 0 {
		e.recordFailure(now, e.isDown)
	}
}

// recordFailure avoids the endpoint, at first briefly: a stall of several servers must not send all load to one.
func (e *endpoint) recordFailure(now time.Time, isDown bool) {
	e.isDown = isDown
	if !now.Before(e.avoidedUntil) {
		if e.avoidance = 2*e.avoidance + minAvoidance; e.avoidance > maxAvoidance {
			e.avoidance = maxAvoidance
		}
		e.avoidedUntil = now.Add(e.avoidance)
	}
}

// recordOutcome is called for each attempt, also after its call has ended.
func (b *balancer) recordOutcome(o outcome, latency time.Duration, isSlow bool, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	e := o.endpoint
	e.outstandingCount--
	var refusal *Error
	switch {
	case o.err == nil:
		b.recordSuccess(e, isDegraded(o.body), now)
		if !isSlow {
			b.recordLatency(e, latency)
		}
	case !errors.As(o.err, &refusal):
		e.recordFailure(now, true)
	case refusal.Type == notPrimaryType:
		e.isDown, e.isFollower, e.avoidance, e.avoidedUntil = true, true, followerAvoidance, now.Add(followerAvoidance)
	case refusal.isRetryable():
		e.receivedAt = now
		e.recordFailure(now, !refusal.IsOverload())
	}
}

func (b *balancer) recordSuccess(e *endpoint, isDegraded bool, now time.Time) {
	if e.isFollower { // Its cluster was promoted.
		for _, other := range b.endpoints {
			if other.isFollower {
				other.isFollower, other.isDown, other.avoidance, other.avoidedUntil = false, false, 0, time.Time{}
			}
		}
	}
	b.hasSucceeded, e.isDown, e.receivedAt, e.avoidance, e.avoidedUntil = true, false, now, 0, time.Time{}
	if isDegraded {
		e.avoidance, e.avoidedUntil = degradedAvoidance, now.Add(degradedAvoidance)
	}
}

func (b *balancer) recordLatency(e *endpoint, latency time.Duration) {
	if latency > b.medianLatency {
		b.medianLatency += b.medianLatency/20 + 1
	} else {
		b.medianLatency -= b.medianLatency / 21
	}
	if e.meanLatency == 0 {
		e.meanLatency = latency
	} else if limit := 4 * (e.meanLatency + slowMargin); latency > limit { // One late response doesn't make it slow.
		latency = limit
	}
	e.meanLatency += (latency - e.meanLatency) / 10
}

// hasOnlyFollowers reports whether no request has succeeded, and each endpoint is a follower's or unreachable.
func (b *balancer) hasOnlyFollowers() bool {
	hasFollower := false
	for _, e := range b.endpoints {
		if b.hasSucceeded || !e.isDown || !e.isFollower && !e.receivedAt.IsZero() {
			return false
		}
		hasFollower = hasFollower || e.isFollower
	}
	return hasFollower
}

func countOccurrences(endpoints []*endpoint, e *endpoint) (count int) {
	for _, other := range endpoints {
		count += toInt(other == e)
	}
	return count
}

func toInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

func isLess(left, right [6]int) bool {
	for index := range left {
		if left[index] != right[index] {
			return left[index] < right[index]
		}
	}
	return false
}
