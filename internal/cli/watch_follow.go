package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/present"
	"github.com/spur-search/spur/internal/store/durable"
)

const (
	// followEvery leaves a push most of the 10 seconds in which its match should be heard of.
	followEvery = 2 * time.Second
	// longestRetry bounds the pause after a command has failed many times.
	longestRetry = time.Minute
)

// follower gives out a watch's events. It saves a cursor only after all before it have been given, so
// a crash may repeat an event, and never skips one.
type follower struct {
	id, state, command string
	once, json         bool

	cmd     *cobra.Command
	watches client.Watches
	out     *printer
	// cursor is the one in the state file.
	cursor string
	// notes are those of the last page, which aren't repeated.
	notes []string
	// hasGap says that the last page has left a history out.
	hasGap bool
}

func watchFollowCommand() *cobra.Command {
	var f follower
	cmd := &cobra.Command{
		Use:   "follow ID --state FILE",
		Short: "Print a watch's events as they come, or give each to a command",
		Long: `Print a watch's events as they come. FILE keeps the place, so the next run goes on from there.
Without that file, it begins where the watch was made. It waits out an outage, and skips nothing for one.

With --exec, sh runs COMMAND for each event, with the event on stdin as a line of JSON, until that succeeds.
After a crash an event may come twice, with the same id.

With --once it ends when it has caught up, or at the first failure. Its exit status is 2 if it failed, if no
history is in scope, or if one is withheld or damaged, and otherwise 0. That history's events come in a later run.`,
		Example: `  spur watch follow k3v7q2mzx4a6bd5c --state keys.cursor
  spur watch follow k3v7q2mzx4a6bd5c --state keys.cursor --exec 'curl -fsS --json @- "$WEBHOOK"'`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.state, "state", "", "keep the cursor in `FILE`")
	flags.StringVar(&f.command, "exec", "", "run `COMMAND` for each event")
	// Off, since a follower is mostly a service. Turn it on under cron.
	flags.BoolVar(&f.once, "once", false, "end after the events that there are")
	// Off, since people read text. Turn it on for a script.
	flags.BoolVar(&f.json, "json", false, "print a line of JSON for each event")
	cmd.MarkFlagsMutuallyExclusive("exec", "json")
	return calling(cmd, f.run)
}

func (f *follower) run(cmd *cobra.Command, c *client.Client, args []string) (err error) {
	if f.state == "" {
		return errors.New("give --state FILE, in which the place among the events is kept")
	}
	if cmd.Flags().Changed("exec") && strings.TrimSpace(f.command) == "" {
		return errors.New("--exec needs a command")
	}
	f.id, f.cmd, f.watches = args[0], cmd, c.Watches()
	if f.out, err = newPrinter(cmd.OutOrStdout(), style{}, "auto"); err != nil {
		return err
	}
	// The state file is replaced at each save, so it can't hold the lock itself.
	lock := flock.New(f.state + ".lock")
	isLocked, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	if !isLocked {
		return fmt.Errorf("another 'spur watch follow' is using %s", f.state)
	}
	defer lock.Close()
	saved, err := os.ReadFile(f.state)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--state: %w", err)
	}
	f.cursor = strings.TrimSpace(string(saved))
	return f.follow(cmd.Context())
}

func (f *follower) follow(ctx context.Context) error {
	retries := backoff.NewExponentialBackOff()
	retries.InitialInterval, retries.MaxInterval = time.Second, longestRetry
	for {
		before := f.cursor
		more, err := f.givePage(ctx)
		if err == nil || f.cursor != before {
			retries.Reset()
		}
		pause := followEvery
		switch {
		case err != nil && (f.once || !mayPass(err) || ctx.Err() != nil):
			return f.explain(err)
		case err != nil:
			pause = max(api.RetryAfter(err), followEvery)
			if _, isOfCommand := errors.AsType[*exec.ExitError](err); isOfCommand {
				pause = retries.NextBackOff()
			}
			f.tell([]string{fmt.Sprintf("%v; trying again", err)})
		case more:
			continue
		case f.once && f.hasGap:
			return exitError
		case f.once:
			return nil
		}
		if !wait.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}

// mayPass reports a failure of the command, of the network or of the server. Any other needs a person.
func mayPass(err error) bool {
	_, isOfCommand := errors.AsType[*exec.ExitError](err)
	_, isOfNetwork := errors.AsType[*url.Error](err)
	return isOfCommand || isOfNetwork || client.IsUnanswered(err) || api.HasCode(err, api.CodeRateLimited)
}

// explain says which file a refused cursor is in.
func (f *follower) explain(err error) error {
	if f.cursor != "" && (api.HasCode(err, api.CodeSnapshotExpired) || api.HasCode(err, api.CodeInvalidRequest)) {
		return &api.Error{Message: fmt.Sprintf("%s: %v", f.state, err), Hint: "Name a new file with --state, and get every event since the watch was made. Each that the recovery kept has its old id."}
	}
	return err
}

// givePage reads the events after the cursor, and gives them out. After a command has failed, its event is read anew,
// so one that has been purged or closed meanwhile is never given.
func (f *follower) givePage(ctx context.Context) (more bool, err error) {
	request := api.EventsRequest{Cursor: f.cursor, Limit: api.MaxEvents}
	if f.command != "" {
		request.Limit = api.DefaultEvents
	}
	page, err := f.watches.Events(ctx, f.id, request)
	if err != nil {
		return false, err
	}
	covered := present.OfEvents(page)
	f.hasGap = errors.Is(outcome{1, covered}.status(), exitError)
	for _, event := range page.Events {
		if err := f.give(ctx, &event); err != nil {
			return false, err
		}
	}
	if err := f.out.flush(); err != nil {
		return false, err
	}
	f.tell(covered.Notes(eventWords()))
	return page.More, f.save(page.Cursor)
}

func eventWords() present.Words {
	own := words
	own.Reasons = maps.Clone(words.Reasons)
	own.Reasons[api.ReasonLines] = "an event has more matching lines than fit; see them with 'spur search --all'"
	return own
}

// tell writes the notes that the last call didn't have.
func (f *follower) tell(notes []string) {
	for _, note := range notes {
		if !slices.Contains(f.notes, note) {
			notef(f.cmd.ErrOrStderr(), "%s", note)
		}
	}
	f.notes = notes
}

func (f *follower) give(ctx context.Context, event *api.Event) error {
	switch {
	case f.json:
		return printJSON(f.out, event)
	case f.command == "":
		return f.out.file(api.Result{Locations: []api.Location{event.Location()}, Lines: event.Lines})
	}
	// The event is others' text, so it never becomes a part of the command.
	var line bytes.Buffer
	if err := printJSON(&line, event); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "/bin/sh", "-c", f.command)
	command.Stdin, command.Stdout, command.Stderr = &line, f.cmd.OutOrStdout(), f.cmd.ErrOrStderr()
	if err := command.Run(); err != nil {
		return fmt.Errorf("the command failed for event %s: %w", event.ID, cmp.Or(ctx.Err(), err))
	}
	return f.save(event.Cursor)
}

func (f *follower) save(cursor string) error {
	if cursor == f.cursor {
		return nil
	}
	if err := durable.WriteFile(f.state, []byte(cursor+"\n")); err != nil {
		return fmt.Errorf("--state: %w", err)
	}
	f.cursor = cursor
	return nil
}
