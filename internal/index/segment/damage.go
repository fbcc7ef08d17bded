package segment

import "github.com/spur-search/spur/internal/index/disk"

// ErrDamaged marks a segment whose bytes are not those that were written.
var ErrDamaged = disk.ErrDamaged

// damage is the panic that carries an ErrDamaged out to Guard.
type damage struct{ error }

func (st *stored) fail(format string, args ...any) {
	panic(damage{st.path.Damaged(format, args...)})
}

// Must takes the error of a read that is made inside Guard.
func Must(err error) {
	if err != nil {
		panic(damage{err})
	}
}

// Guard runs f, and returns as an ErrDamaged any damage that f's goroutine meets
// in a segment: a bad checksum, a file that was cut short, or a disk that fails.
// Reads happen deep inside iterators, so the methods that read docs and blocks
// return no errors and must be called inside Guard.
// Damage unwinds f as a panic does, so f should release what it holds with defer.
func Guard(f func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case damage:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	return f()
}
