package git

import (
	"bufio"
	"context"
	"strconv"
	"strings"
)

// Authorship is who wrote or committed something, and when, in Unix seconds.
type Authorship struct {
	Email string
	Time  int64
}

// Commit is what a commit says of itself.
type Commit struct {
	ID, Tree, Subject string
	Parents           []string
	Author, Committer Authorship
}

// Describe returns the commits with these ids.
func (r Repo) Describe(ctx context.Context, ids []string) ([]Commit, error) {
	return r.describe(ctx, ids, "--no-walk")
}

// DescribeSince returns the history of some tips, back to a time.
func (r Repo) DescribeSince(ctx context.Context, tips []string, since int64) ([]Commit, error) {
	return r.describe(ctx, tips, "--max-age="+strconv.FormatInt(since, 10))
}

func (r Repo) describe(ctx context.Context, ids []string, extent string) (commits []Commit, _ error) {
	listing, err := r.RunWithInput(ctx, linesOf("", ids), "rev-list", "--ignore-missing", "--stdin", extent, "--format=%H%x00%ae%x00%at%x00%ce%x00%ct%x00%P%x00%s%x00%T", "--")
	signature := func(email, seconds string) Authorship {
		time, _ := strconv.ParseInt(seconds, 10, 64) // One that can't be read is as early as any.
		return Authorship{email, time}
	}
	for line := range strings.SplitSeq(listing, "\n") {
		if fields := strings.Split(line, "\x00"); len(fields) == 8 {
			commits = append(commits, Commit{
				ID: fields[0], Author: signature(fields[1], fields[2]), Committer: signature(fields[3], fields[4]),
				Parents: strings.Fields(fields[5]), Subject: fields[6], Tree: fields[7],
			})
		}
	}
	return commits, err
}

// StoredCommits returns every commit that the repository has, also those that nothing refers to any more.
func (r Repo) StoredCommits(ctx context.Context) (commits []string, _ error) {
	cmd := r.Command(ctx, "cat-file", "--batch-all-objects", "--unordered", "--batch-check=%(objecttype) %(objectname)")
	err := cmd.eachLine(func(line string) {
		if id, isCommit := strings.CutPrefix(line, "commit "); isCommit {
			commits = append(commits, id)
		}
	})
	return commits, err
}

// eachLine runs a command whose output may be too large to hold.
func (c *Command) eachLine(take func(line string)) error {
	output, err := c.StdoutPipe()
	if err != nil {
		return err
	}
	if err := c.Start(); err != nil {
		return c.explain(err)
	}
	lines := bufio.NewReader(output)
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return c.Wait()
		}
		take(strings.TrimSuffix(line, "\n"))
	}
}
