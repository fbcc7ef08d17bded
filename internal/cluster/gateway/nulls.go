package gateway

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// nullListsAreEmpty reads null as [], wherever a request has a list of names. Many programs write an empty list as null.
// If that passed for a field that was left out, a repository would keep its readers, and a token meant for pushing would read.
var nullListsAreEmpty = json.WithUnmarshalers(json.JoinUnmarshalers(
	nullAs(func() []string { return []string{} }),
	nullAs(func() *[]string { return &[]string{} }),
))

func nullAs[T any](value func() T) *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, field *T) error {
		if decoder.PeekKind() != jsontext.KindNull {
			return errors.ErrUnsupported // It is read as usual.
		}
		*field = value()
		return decoder.SkipValue()
	})
}
