package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// keysEvery is how often the keys are fetched, and so how soon a withdrawn key stops working. If
	// the host can't be reached, the last keys are used for keysLife.
	keysEvery = 5 * time.Minute
	keysLife  = 3*keysEvery + time.Minute
	// unknownKeyEvery is how often an unknown key id, which anyone can send, may cause a fetch.
	unknownKeyEvery = 10 * time.Second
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
	extra   *rate.Limiter
	fetches singleflight.Group
}

type fetchedKeys struct {
	keyfunc.Keyfunc
	at time.Time
}

var errStaleKeys = errors.New("the code host's keys can't be fetched")

// followKeys fetches the keys now, and again at intervals until ctx ends.
func followKeys(ctx context.Context, url string, client *http.Client, log *slog.Logger) *keySet {
	k := &keySet{url: url, client: client, log: log, extra: rate.NewLimiter(rate.Every(unknownKeyEvery), 1)}
	k.refresh(ctx)
	go func() {
		for wait.Sleep(ctx, keysEvery) {
			k.refresh(ctx)
		}
	}()
	return k
}

// find returns the key that a token names. If it has none, it looks whether the host has added one.
func (k *keySet) find(ctx context.Context, token *jwt.Token) (any, error) {
	if key, err := k.lookUp(token); err == nil {
		return key, nil
	}
	// Those who come during the fetch wait for it, so that a new key works for all at once.
	_, _, _ = k.fetches.Do("", func() (any, error) {
		if k.extra.Allow() {
			k.refresh(context.WithoutCancel(ctx))
		}
		return nil, nil
	})
	return k.lookUp(token)
}

func (k *keySet) lookUp(token *jwt.Token) (any, error) {
	keys := k.current.Load()
	if keys == nil || time.Since(keys.at) > keysLife {
		return nil, errStaleKeys
	}
	return keys.Keyfunc.Keyfunc(token)
}

func (k *keySet) refresh(ctx context.Context) {
	began := time.Now()
	keys, err := k.fetch(ctx)
	if err != nil {
		k.log.Warn("can't fetch the JWKS", "error", err)
		return
	}
	// A slow fetch must not replace the keys of one that began after it.
	for fresh := (&fetchedKeys{keys, began}); ; {
		old := k.current.Load()
		if old != nil && old.at.After(began) || k.current.CompareAndSwap(old, fresh) {
			return
		}
	}
}

func (k *keySet) fetch(ctx context.Context) (keyfunc.Keyfunc, error) {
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
	usable := jwkset.NewMemoryStorage()
	for i, raw := range set.Keys {
		key, err := jwkset.NewJWKFromRawJSON(raw, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
		if err == nil {
			err = usable.KeyWrite(ctx, key)
		}
		if err != nil {
			k.log.Warn("skipping a key of the JWKS", "number", i+1, "error", err)
		}
	}
	return keyfunc.New(keyfunc.Options{Storage: usable})
}
