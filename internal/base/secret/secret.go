// Package secret reads files of tokens, secrets and keys, however an editor
// saved them: with CRLF, and with a UTF-8 or UTF-16 byte-order mark.
//
// No error repeats a file's content. The package also keeps the logins of URLs out of messages.
package secret

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrNoToken is the failure of a text that is blank, or all comments.
var ErrNoToken = errors.New("holds no token")

// Read returns a file's text, with LF for CRLF and no space around it.
func Read(path string) (string, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return decode(string(raw)), nil
}

// decode leaves the bytes of a text without a byte-order mark as they are, since a secret may be random bytes.
func decode(raw string) string {
	text, _, _ := transform.String(encoding.BOMOverride(transform.Nop), raw) // It replaces what is invalid, and never fails.
	return strings.TrimSpace(strings.ReplaceAll(text, "\r\n", "\n"))
}

// Lines returns a file's lines that aren't blank, with no space around them.
func Lines(path string) ([]string, error) {
	text, err := Read(path)
	return lines(text), err
}

func lines(text string) (kept []string) {
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line != "" {
			kept = append(kept, line)
		}
	}
	return kept
}

// Tokens returns the bearer tokens of a file that has one on each line, and may have # comments. There is at least one.
func Tokens(path string) ([]string, error) {
	text, err := Read(path)
	if err != nil {
		return nil, err
	}
	return tokens(path, text)
}

// Token returns a file's first token.
func Token(path string) (string, error) {
	all, err := Tokens(path)
	if err != nil {
		return "", err
	}
	return all[0], nil
}

// FollowToken returns a function that gives a file's first token as it is then. While the file is
// empty or unreadable, as when it is being replaced, that is the last one read. It is safe for concurrent use.
func FollowToken(path string) (func() string, error) {
	return follow(func() (string, error) { return Token(path) })
}

// Password is Token for a secret that someone else has chosen. If all lines begin with #, it is the one that has no space after that.
func Password(path string) (string, error) {
	token, noToken := Token(path)
	if !errors.Is(noToken, ErrNoToken) {
		return token, noToken
	}
	all, err := Lines(path)
	all = slices.DeleteFunc(all, func(line string) bool { return line == "#" || strings.HasPrefix(line, "# ") })
	if len(all) != 1 {
		return "", cmp.Or(err, noToken)
	}
	return all[0], nil
}

// FollowPassword is to Password as FollowToken is to Token.
func FollowPassword(path string) (func() string, error) {
	return follow(func() (string, error) { return Password(path) })
}

// FollowKeyPair is to KeyPair as FollowToken is to Token. So while only one of the two files has been renewed, it gives the old pair.
func FollowKeyPair(certFile, keyFile string) (func() *tls.Certificate, error) {
	return follow(func() (*tls.Certificate, error) { return KeyPair(certFile, keyFile) })
}

func follow[T any](read func() (T, error)) (func() T, error) {
	last, err := read()
	var mu sync.Mutex
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if current, err := read(); err == nil {
			last = current
		}
		return last
	}, err
}

// AdviseRandom adds to ErrNoToken how to make a token, for a file whose reader accepts any that it finds there.
func AdviseRandom(err error) error {
	if errors.Is(err, ErrNoToken) {
		return fmt.Errorf("%w; make one with: openssl rand -hex 32", err)
	}
	return err
}

// TokenFromEnv returns the token in a variable, which may hold a whole file, as after TOKEN=$(cat FILE).
// It returns "" if the variable is blank.
func TokenFromEnv(name string) (string, error) {
	value := os.Getenv(name)
	if !utf8.ValidString(value) {
		// A shell drops the zero bytes of UTF-16, so the rest can't be decoded.
		return "", fmt.Errorf("%s isn't UTF-8; if it was read from a file, save that as UTF-8", name)
	}
	text := decode(value)
	if text == "" {
		return "", nil
	}
	all, err := tokens(name, text)
	if err != nil {
		return "", err
	}
	return all[0], nil
}

func tokens(where, text string) ([]string, error) {
	all := slices.DeleteFunc(lines(text), func(line string) bool { return line[0] == '#' })
	if len(all) == 0 {
		return nil, fmt.Errorf("%s %w", where, ErrNoToken)
	}
	for _, token := range all {
		if strings.ContainsFunc(token, unicode.IsControl) {
			return nil, fmt.Errorf("%s holds a control character, which no token can; save it as UTF-8 text", where)
		}
	}
	return all, nil
}

// KeyPair reads a certificate chain and its key from PEM files.
func KeyPair(certFile, keyFile string) (*tls.Certificate, error) {
	chain, err := Read(certFile)
	if err != nil {
		return nil, err
	}
	key, err := Read(keyFile)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(chain), []byte(key))
	if err != nil {
		return nil, err
	}
	return &pair, nil
}
