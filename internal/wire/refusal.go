package wire

import "github.com/spur-search/spur/api"

// CodeNoRoom refuses a push for want of room that may return. A gateway answers it as too_large with
// Retry-After, which a push that is past a lasting limit never gets.
const CodeNoRoom = "no_room"

// Err returns nil for no refusal.
func (r *Refusal) Err() error {
	switch {
	case r == nil:
		return nil
	case r.NoRoom:
		return &api.Error{Code: CodeNoRoom, Message: r.Message, Hint: r.Hint}
	}
	return &api.Error{Code: r.Code, Message: r.Message, Hint: r.Hint}
}
