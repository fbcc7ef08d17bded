package auth

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// keysEvery is how often the keys are fetched. A withdrawn key stops working within
	// five minutes even if several fetches fail. If all do, the last keys are used for keysLife.
	keysEvery = time.Minute
	keysLife  = 16 * time.Minute
	// unknownKeyEvery is how often an unknown key id, which anyone can send, may cause a fetch.
	unknownKeyEvery = time.Second
	keysTimeout     = 5 * time.Second
	maxKeysBytes    = 1 << 20
)

// keySet follows the code host's public keys. The library's own client keeps its old keys
// for ever if a fetch fails, and fails a whole fetch for one key that it rejects.
type keySet struct {
	url     string
	client  *http.Client
	log     *slog.Logger
	current atomic.Pointer[fetchedKeys] // nil until a fetch succeeds
	// failing means that the last fetch failed, so the host may have keys that current lacks.
	failing atomic.Bool
	extra   *rate.Limiter
	fetches singleflight.Group
	// earlyFetches counts those that lookForNewKeys has begun.
	earlyFetches atomic.Int64
}

type fetchedKeys struct {
	published []jwkset.JWK
	// byFingerprint holds the same keys, for sessions to name.
	byFingerprint map[string]any
	at            time.Time
}

// errStaleKeys means that a key is neither known to be published nor known not to be.
var errStaleKeys = errors.New("the code host's keys can't be fetched")

var errUnknownKey = errors.New("the code host publishes no key with its id and algorithm")

// newKeySet fetches the keys only once a token needs them.
func newKeySet(url string, client *http.Client, log *slog.Logger) *keySet {
	return &keySet{url: url, client: client, log: log, extra: rate.NewLimiter(rate.Every(unknownKeyEvery), 1)}
}

// followKeys fetches the keys now, and again at intervals until ctx ends.
func followKeys(ctx context.Context, url string, client *http.Client, log *slog.Logger) *keySet {
	k := newKeySet(url, client, log)
	k.refresh(ctx)
	go func() {
		for wait.Sleep(ctx, keysEvery) {
			k.refresh(ctx)
		}
	}()
	return k
}

// parse checks a JWT. If no known key has signed it, it looks whether the host has added one, which may have an old one's id, or none.
func (k *keySet) parse(ctx context.Context, parser *jwt.Parser, text string) (*jwt.Token, error) {
	token, err := parser.Parse(text, k.lookUp)
	if !lacksKey(err) {
		return token, err
	}
	k.lookForNewKeys(ctx)
	token, err = parser.Parse(text, k.lookUp)
	if lacksKey(err) && k.failing.Load() {
		return nil, errStaleKeys
	}
	return token, err
}

// VerifySignature makes it an oidc.KeySet. It returns the token's payload, whose claims the caller checks.
func (k *keySet) VerifySignature(ctx context.Context, text string) ([]byte, error) {
	parser := jwt.NewParser(jwt.WithValidMethods(signatures), jwt.WithoutClaimsValidation())
	if _, err := k.parse(ctx, parser, text); err != nil {
		return nil, err
	}
	return parser.DecodeSegment(strings.Split(text, ".")[1])
}

func lacksKey(err error) bool {
	return errors.Is(err, errStaleKeys) || errors.Is(err, errUnknownKey) || errors.Is(err, jwt.ErrTokenSignatureInvalid)
}

// lookForNewKeys waits for a fetch that begins after this call, since an earlier one may have missed a new key. Callers share each fetch.
func (k *keySet) lookForNewKeys(ctx context.Context) {
	before := k.earlyFetches.Load()
	for {
		number, _, _ := k.fetches.Do("", func() (any, error) {
			time.Sleep(k.extra.Reserve().Delay())
			number := k.earlyFetches.Add(1)
			k.refresh(context.WithoutCancel(ctx))
			return number, nil
		})
		if number.(int64) > before || k.failing.Load() {
			return
		}
	}
}

// fresh returns the keys, or nil if they are too old to trust.
func (k *keySet) fresh() *fetchedKeys {
	keys := k.current.Load()
	if keys == nil || time.Since(keys.at) > keysLife {
		return nil
	}
	return keys
}

// lookUp returns all keys that a token may mean. Several may have one id, as while the host replaces one.
func (k *keySet) lookUp(token *jwt.Token) (any, error) {
	keys := k.fresh()
	if keys == nil {
		return nil, errStaleKeys
	}
	id, hasID := token.Header["kid"]
	var meant jwt.VerificationKeySet
	for _, key := range keys.published {
		fields := key.Marshal()
		fitsMethod := fields.ALG == "" || fields.ALG.String() == token.Method.Alg()
		if fitsMethod && (!hasID || id == fields.KID) {
			meant.Keys = append(meant.Keys, key.Key())
		}
	}
	if len(meant.Keys) == 0 {
		return nil, errUnknownKey
	}
	return meant, nil
}

// signerOf returns the fingerprint of the key that signed a verified token, or "" if it has just been withdrawn.
func (k *keySet) signerOf(token *jwt.Token) string {
	signed := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	for fingerprint, key := range k.current.Load().byFingerprint {
		if token.Method.Verify(signed, token.Signature, key) == nil {
			return fingerprint
		}
	}
	return ""
}

// holds reports whether the host publishes the key with a fingerprint. It fails with errStaleKeys if it can't tell.
func (k *keySet) holds(ctx context.Context, fingerprint string) (bool, error) {
	if k.fresh().has(fingerprint) {
		return true, nil
	}
	k.lookForNewKeys(ctx) // Another gateway may have seen it first.
	switch keys := k.fresh(); {
	case keys.has(fingerprint):
		return true, nil
	case keys == nil || k.failing.Load():
		return false, errStaleKeys
	}
	return false, nil
}

func (keys *fetchedKeys) has(fingerprint string) bool {
	return keys != nil && keys.byFingerprint[fingerprint] != nil
}

func (k *keySet) refresh(ctx context.Context) {
	began := time.Now()
	keys, err := k.fetch(ctx)
	defer k.failing.Store(err != nil) // Only once the new keys are in place.
	if err != nil {
		k.log.Warn("can't fetch the JWKS", "error", err)
		return
	}
	// A slow fetch must not replace the keys of one that began after it.
	keys.at = began
	for {
		old := k.current.Load()
		if old != nil && old.at.After(began) || k.current.CompareAndSwap(old, keys) {
			return
		}
	}
}

func (k *keySet) fetch(ctx context.Context) (*fetchedKeys, error) {
	ctx, cancel := context.WithTimeout(ctx, keysTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, k.url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := k.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the host answered %s", resp.Status)
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxKeysBytes)).Decode(&set); err != nil {
		return nil, err
	}
	// An empty list withdraws every key. No list at all is some other page, such as a proxy's.
	if set.Keys == nil {
		return nil, errors.New(`the answer has no "keys"`)
	}
	return k.usable(set.Keys), nil
}

// usable returns those of the published keys that can check a signature.
func (k *keySet) usable(published []json.RawMessage) *fetchedKeys {
	keys := &fetchedKeys{byFingerprint: map[string]any{}}
	add := func(raw json.RawMessage) error {
		var fields jwkset.JWKMarshal
		if err := json.Unmarshal(raw, &fields); err != nil {
			return err
		}
		// Spur uses no certificate, and some providers encode their thumbprints wrongly.
		fields.X5C, fields.X5T, fields.X5TS256, fields.X5U = nil, "", "", ""
		key, err := jwkset.NewJWKFromMarshal(fields, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
		if err != nil || !forSignatures(key.Marshal()) {
			return err
		}
		encoded, err := x509.MarshalPKIXPublicKey(key.Key())
		if err != nil {
			return err
		}
		fingerprint := sha256.Sum256(encoded)
		keys.byFingerprint[hex.EncodeToString(fingerprint[:])] = key.Key()
		keys.published = append(keys.published, key)
		return nil
	}
	for i, raw := range published {
		if err := add(raw); err != nil {
			k.log.Warn("skipping a key of the JWKS", "number", i+1, "error", err)
		}
	}
	return keys
}

// forSignatures is false for a key that the host has published for another use, such as encryption.
func forSignatures(key jwkset.JWKMarshal) bool {
	mayVerify := len(key.KEYOPS) == 0 || slices.Contains(key.KEYOPS, jwkset.KeyOpsVerify)
	return mayVerify && (key.USE == "" || key.USE == jwkset.UseSig)
}
