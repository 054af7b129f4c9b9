package coengage

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	minHedgeDelay      = 15 * time.Millisecond
	hedgeLatencyFactor = 3 // Times the median latency.
	slowHedgeDelay     = 3 * time.Second
	// A server that answers other requests is busy. Hedging would add load, so it starts this many delays later.
	responsiveHedgeFactor = 10
	outageDuration        = 200 * time.Millisecond // A server that is silent for this long is down.
	maxPendingCount       = 3

	minBackoff, maxBackoff = 10 * time.Millisecond, 640 * time.Millisecond

	callsPerExtraAttempt, maxExtraAttemptBurst = 10, 100
)

// A budget limits the attempts that add load to busy servers. Its value is the debt, in calls.
type budget int

func (b *budget) recordCall() {
	*b -= budget(toInt(*b > 0))
}

func (b *budget) acquire() bool {
	isAllowed := *b+callsPerExtraAttempt <= callsPerExtraAttempt*maxExtraAttemptBurst
	if isAllowed {
		*b += callsPerExtraAttempt
	}
	return isAllowed
}

type outcome struct {
	endpoint *endpoint
	body     []byte
	err      error
}

// A call is one request with its attempts.
type call struct {
	request
	userID         string
	hedgeDelay     time.Duration
	tried, pending []*endpoint
	attemptedAt    time.Time
	outcomes       chan outcome
}

// runAttempts returns the first success. Another attempt starts after each failure, and after the hedge delay.
func (b *balancer) runAttempts(ctx context.Context, request request, userID string, timeout time.Duration) (outcome, error) {
	if err := ctx.Err(); err != nil {
		return outcome{}, err
	}
	now := time.Now()
	c := &call{request: request, userID: userID, hedgeDelay: b.recordCall(now), outcomes: make(chan outcome, maxPendingCount)}
	if request.isSlow {
		c.hedgeDelay = slowHedgeDelay
	}
	deadline, lastFailure := now.Add(timeout), context.DeadlineExceeded
	for nextAttemptAt := now; now.Before(deadline); now = time.Now() {
		if !now.Before(nextAttemptAt) {
			b.startAttempt(c, now)
			nextAttemptAt = now.Add(c.hedgeDelay)
		}
		if nextAttemptAt.After(deadline) {
			nextAttemptAt = deadline
		}
		timer := time.NewTimer(nextAttemptAt.Sub(now))
		select {
		case <-timer.C:
		case <-ctx.Done():
			timer.Stop()
			return outcome{}, ctx.Err()
		case o := <-c.outcomes:
			timer.Stop()
			var refusal *Error
			if o.err == nil || errors.Is(o.err, ErrClosed) || errors.As(o.err, &refusal) && !refusal.isRetryable() {
				return o, o.err
			}
			lastFailure = o.err
			if backoff, mayRetry := b.planRetry(c, o.endpoint, refusal != nil && refusal.IsOverload()); mayRetry {
				nextAttemptAt = time.Now().Add(backoff)
			} else if len(c.pending) == 0 {
				return o, o.err
			}
		}
	}
	return outcome{}, fmt.Errorf("coengage: no result within the timeout of %v: %w", timeout, lastFailure)
}

// startAttempt starts the first attempt or a retry, or else a hedge if that is due and permitted.
func (b *balancer) startAttempt(c *call, now time.Time) {
	b.mutex.Lock()
	var e *endpoint
	if len(c.pending) == 0 {
		e = b.chooseEndpoint(c, b.listCandidates(c, now), now)
	} else {
		e = b.chooseHedge(c, now)
	}
	if e == nil {
		b.mutex.Unlock()
		return
	}
	e.recordStart(now)
	c.needsPrimary = b.needsPrimary
	b.mutex.Unlock()
	c.tried, c.pending, c.attemptedAt = append(c.tried, e), append(c.pending, e), now
	outcomes, isSlow := c.outcomes, c.isSlow
	e.send(c.request, now, func(body []byte, err error) {
		o, finishedAt := outcome{e, body, err}, time.Now()
		b.recordOutcome(o, finishedAt.Sub(now), isSlow, finishedAt)
		outcomes <- o
	})
}

// chooseHedge returns nil if no hedge may start now. It needs no budget if the servers of all pending attempts are down.
func (b *balancer) chooseHedge(c *call, now time.Time) *endpoint {
	wait, areAllDown := now.Sub(c.attemptedAt), true
	for _, e := range c.pending {
		silence := now.Sub(e.receivedAt)
		if silence < c.hedgeDelay && wait < responsiveHedgeFactor*c.hedgeDelay {
			return nil
		}
		e.recordFailure(now, e.isDown || silence > outageDuration && wait > outageDuration)
		areAllDown = areAllDown && e.isDown
	}
	e := b.chooseEndpoint(c, b.listCandidates(c, now), now)
	if e == nil || len(c.pending) == maxPendingCount || !areAllDown && !b.hedgeBudget.acquire() {
		return nil
	}
	return e
}

// planRetry ends the attempt on e. It returns the delay of the next one, which is 0 until every candidate has failed.
// Only shed requests use the budget, so that an outage or a version switch fails no call.
func (b *balancer) planRetry(c *call, e *endpoint, isOverload bool) (time.Duration, bool) {
	for index, other := range c.pending {
		if other == e {
			c.pending = append(c.pending[:index], c.pending[index+1:]...)
			break
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isOverload && !b.retryBudget.acquire() {
		return 0, false
	}
	if b.needsPrimary && b.hasOnlyFollowers() {
		b.needsPrimary = false
	}
	candidateCount := len(b.listCandidates(c, time.Now()))
	if len(c.tried)%candidateCount != 0 {
		return 0, true
	}
	backoff := minBackoff
	for round := 1; round < len(c.tried)/candidateCount && backoff < maxBackoff; round++ {
		backoff *= 2
	}
	return backoff/4 + time.Duration(b.random.Int63n(int64(backoff)*3/4)), true
}
