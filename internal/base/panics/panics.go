// Package panics keeps a bug that one request's input reaches from ending the process.
//
// net/http and package rpc do that for a handler's own goroutine, and locations.Guard for a shard's work. Any other
// goroutine that works on what a user sent goes through Catch.
package panics

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrCaught is what a panic becomes. Only the log has its cause, which may quote what the caller can't read.
var ErrCaught = errors.New("the request's work panicked")

// Catch returns the error of work, or ErrCaught if that panics. Whatever work holds, it must let go of in a deferred call.
func Catch(work func() error) (err error) {
	defer func() {
		cause := recover()
		if cause != nil {
			slog.Error("a request failed for a bug in Spur; please report it", "panic", cause, "stack", string(debug.Stack()))
			err = ErrCaught
		}
	}()
	return work()
}

// Catching returns work within Catch, as an errgroup takes it.
func Catching(work func() error) func() error {
	return func() error { return Catch(work) }
}
