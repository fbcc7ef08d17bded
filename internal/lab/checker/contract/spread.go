package contract

import (
	"context"
	"fmt"
	"time"
)

// popularCopies are enough to make a blob popular on a shard of up to 200,000 public files.
const popularCopies = 10_000

// Spread makes a small cluster spread some contents over its shards. It pushes many public copies to a repository, and deletes that again.
func (c *Client) Spread(ctx context.Context, repo string, contents ...string) error {
	before, err := c.Status(ctx)
	if err != nil {
		return err
	}
	push := Push{Repo: repo, Commit: "copies", Full: true, Settings: &Settings{Public: true}}
	for i, content := range contents {
		push.Files = append(push.Files, File{Path: fmt.Sprint(i, "/0"), Content: content})
		for n, id := 1, BlobID(content); n < popularCopies; n++ {
			push.Files = append(push.Files, File{Path: fmt.Sprint(i, "/", n), Blob: id})
		}
	}
	if _, err := c.Push(ctx, push); err != nil {
		return err
	}
	for {
		status, err := c.Status(ctx)
		if err == nil && status.SpreadBlobs >= before.SpreadBlobs+len(contents) {
			return c.DeleteRepo(ctx, repo)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for blobs to be spread: %w", ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
}
