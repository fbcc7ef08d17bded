package mux

import (
	"context"
	"time"

	"google.golang.org/grpc/status"
)

// Call is one request, and the way back for its answer. Once it is done, it may be started again.
type Call struct {
	Method  string
	Request Message
	// Deadline, unless it is zero, is passed on to the handler. It is for the caller to abandon the call then.
	Deadline time.Time
	// SendAt, unless it is zero, is when the call is to leave, so that those for one peer share a packet, as do their answers.
	SendAt time.Time
	// Insist has the call wait for another dial, where it would fail because the link was
	// lost or an earlier dial failed. It is for a caller with nobody else to ask.
	Insist bool
	// Done gets the encoded answer, or a gRPC status. It must neither wait nor use the Caller.
	Done func(answer []byte, err error)

	encoded *buffer
	id      uint32
}

// Caller makes calls to one peer. A search makes hundreds, and a goroutine for each would cost as much as its packets do.
type Caller interface {
	// Start never waits, and has encoded the request when it returns. The call's Done is called once, unless the call is abandoned first.
	Start(*Call)
	// Abandon cancels a call, unless it is done.
	Abandon(*Call)
	// IsCutOff reports whether the link is lost or has fallen silent, and no other has been made yet.
	IsCutOff() bool
}

// Invoke makes a call and waits for it. Its errors are gRPC statuses.
func Invoke(ctx context.Context, caller Caller, method string, request, response Message) error {
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	var answer []byte
	done := make(chan error, 1)
	call := &Call{Method: method, Request: request, Done: func(encoded []byte, err error) {
		answer = encoded
		done <- err
	}}
	call.Deadline, _ = ctx.Deadline()
	caller.Start(call)
	select {
	case err := <-done:
		if err != nil {
			return err
		}
		return response.UnmarshalVT(answer)
	case <-ctx.Done():
		caller.Abandon(call)
		return status.FromContextError(ctx.Err()).Err()
	}
}
