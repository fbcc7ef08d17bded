package etcd_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/spur-search/spur/test/harness"
)

func TestAFullQuotaIsRaisedOneMemberAtATime(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	for _, m := range c.members {
		m.spawn("--etcd-quota-mib", "1")
	}
	c.await(c.members...)
	c.write(5)
	harness.Eventually(t, "the quota to fill", func(ctx context.Context) error {
		head, err := c.log.Head(ctx)
		if err == nil {
			_, err = c.log.Append(ctx, head, make([]byte, 200<<10), nil)
		}
		if err != nil && strings.Contains(err.Error(), "space exceeded") {
			return nil
		}
		return errors.Join(errors.New("it hasn't"), err)
	})
	for _, m := range c.members {
		m.Stop()
		c.start(m)
	}
	c.write(5)
	c.requireNothingLost()
}
