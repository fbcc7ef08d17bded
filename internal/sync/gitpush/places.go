package gitpush

import (
	"context"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// places finds the repositories of folders on this machine that were renamed, or
// named with --repo. It reads the server's list once, and only if it is asked.
type places func() (namesByPlace map[string][]string, err error)

func newPlaces(ctx context.Context, c *client.Client) places {
	return sync.OnceValues(func() (map[string][]string, error) {
		names, here := map[string][]string{}, LocalPlace("/")
		for repo, err := range c.Repos(ctx) {
			if api.HasCode(err, api.CodeForbidden) {
				break // The token can only push.
			}
			if err != nil {
				return nil, err
			}
			if place := ParseOrigin(repo.Source).Place; strings.HasPrefix(place, here) {
				names[place] = append(names[place], repo.Name)
			}
		}
		return names, nil
	})
}

// locate gives the source the name of the repository that it already has, whichever that is.
func (p *pusher) locate(ctx context.Context) error {
	if found, err := p.source.Locate(ctx, p.client); found || err != nil {
		return err
	}
	byPlace, err := p.options.places()
	switch names := byPlace[p.source.Origin.Place]; len(names) {
	case 0:
		return err
	case 1:
		p.source.Name = names[0]
		return nil
	default:
		return api.Errorf(api.CodeOtherSource, "Give one of them, or a new name, with --repo.", "%s is the source of %s", p.source.Path, strings.Join(names, " and of "))
	}
}
