package objstore

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
)

const (
	// listPage is S3's largest.
	listPage = 1000
	// archivePage is small, since a request for the archive's last names reads as many of the fence's.
	archivePage = 100
	// pageShrinks is how much smaller a page is after one that the store failed to give.
	pageShrinks = 8
)

func (s *s3Store) List(ctx context.Context, each func(name string) error) error {
	return s.list(ctx, "", listPage, each)
}

func (s *s3Store) ListArchive(ctx context.Context, each func(name string) error) error {
	return s.list(ctx, Archive+".", archivePage, each)
}

// list asks for each page afresh, so it outlives the loss of a host. Where many objects were
// deleted it asks for small pages, which the posts fill before the store runs out of time.
func (s *s3Store) list(ctx context.Context, prefix string, fullPage int, each func(name string) error) error {
	var posts postsSeen
	for after, size := "", fullPage; ; {
		page, err := s.page(ctx, s.prefix+prefix, after, size)
		if isServerError(err) && size > 1 {
			if size == fullPage {
				s.raiseFence(ctx) // Whoever deleted may not have, such as an earlier release.
			}
			size = max(1, size/pageShrinks)
			continue
		}
		if err != nil {
			return describe("list", s.bucket, err)
		}
		for _, object := range page {
			name := strings.TrimPrefix(object.Key, s.prefix)
			if name == "" || strings.Contains(name, "/") {
				continue // It belongs to a store under a longer prefix.
			}
			posts.note(name, object.LastModified)
			if isPost(name) {
				continue
			}
			if err := each(name); err != nil {
				return err
			}
		}
		if len(page) < size {
			s.removePosts(ctx, posts.outlived())
			return nil
		}
		after = page[len(page)-1].Key
		if !slices.ContainsFunc(page, func(object minio.ObjectInfo) bool { return isPost(object.Key) }) {
			size = min(fullPage, 2*size)
		}
	}
}

// hostsPage is a page of a listing, as one host has it.
type hostsPage struct {
	from    *host
	objects []minio.ObjectInfo
}

func (s *s3Store) page(ctx context.Context, prefix, after string, size int) ([]minio.ObjectInfo, error) {
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: after, MaxKeys: size, Recursive: true}
	read := func(a *attempt) (hostsPage, error) { return s.readPage(a, options) }
	first, err := try(ctx, s.hosts, listHedgeDelay, read)
	if err != nil || !s.listEverywhere {
		return first.objects, err
	}
	merged := s.mergeWithOthers(ctx, first, read)
	return merged[:min(size, len(merged))], ctx.Err()
}

func (s *s3Store) readPage(a *attempt, options minio.ListObjectsOptions) (hostsPage, error) {
	page := hostsPage{from: a.host}
	// S3 answers with empty pages while it passes a versioned bucket's delete markers. Each answer is progress.
	progress := &httptrace.ClientTrace{GotFirstResponseByte: func() { a.giveUp.Reset(patience(listHedgeDelay)) }}
	for object := range a.ListObjectsIter(httptrace.WithClientTrace(a.ctx, progress), s.bucket, options) {
		if object.Err != nil {
			return hostsPage{}, object.Err
		}
		page.objects = append(page.objects, object)
		if len(page.objects) == options.MaxKeys {
			break
		}
	}
	// A cancelled listing just ends, and must not pass for the last page.
	return page, a.ctx.Err()
}

// mergeWithOthers returns, in order, what any endpoint has on a page. One that fails, or takes over othersWait, counts as down.
func (s *s3Store) mergeWithOthers(ctx context.Context, first hostsPage, read func(*attempt) (hostsPage, error)) []minio.ObjectInfo {
	ctx, cancel := context.WithTimeout(ctx, othersWait)
	defer cancel()
	all := s.hosts.othersThan(first.from)
	others := worthAsking(all, len(all), first.from)
	pages := make([][]minio.ObjectInfo, len(others))
	look := &round[hostsPage]{hosts: s.hosts, hedgeDelay: listHedgeDelay, do: read}
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() {
			if page, err := look.ask(ctx, other); err == nil {
				pages[i] = page.objects
			}
		})
	}
	asking.Wait()
	merged := slices.Concat(append(pages, first.objects)...)
	slices.SortFunc(merged, func(a, b minio.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(merged, func(a, b minio.ObjectInfo) bool { return a.Key == b.Key })
}

// isServerError reports whether the store answered that it had failed, as Garage does when a request takes it too long.
func isServerError(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode >= http.StatusInternalServerError && !isThrottled(err)
}
