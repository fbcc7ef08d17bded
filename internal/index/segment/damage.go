package segment

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrDamaged marks a segment whose bytes are not those that were written.
var ErrDamaged = errors.New("damaged segment")

// damage is the panic that carries an ErrDamaged out to Guard.
type damage struct{ error }

// Guard runs f, and returns as an ErrDamaged any damage that f's goroutine meets
// in a segment: a bad checksum, or a fault because a mapped file was cut short
// or its disk failed. Any read of mapped memory can fault, so the methods that
// read docs and blocks return no errors and must be called inside Guard.
// Damage unwinds f as a panic does, so f should release what it holds with defer.
func Guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case damage:
			err = cause.error
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("%w: mapped memory at %#x can't be read", ErrDamaged, cause.Addr())
		default:
			panic(cause)
		}
	}()
	return f()
}
