package corpus

// A shard holds the same share of every caller's files, and of every owner's, as its cluster does. In a larger corpus those shares
// are smaller. So to search this corpus's shards as that one's would be searched, a caller or an owner needs a stand-in.

// UserAmong returns a user who reads at most the share of the private repositories that this one would read in a corpus of so many.
func (c *Corpus) UserAmong(user, repos int) int {
	for team := range wideTeams {
		if !inWideTeam(user, team) {
			continue
		}
		for own := team; own < len(wideTeams) && reachOf(own, c.Repos)*repos > reachOf(team, repos)*c.Repos; own++ {
			user++ // The next user is in the next team.
		}
		break
	}
	return user % c.Users()
}

// OwnersAmong returns the owners in [first, end), who each have about the share of the repositories that an owner of the same percentile
// has in a corpus of so many. If none has so few, they are the half who have fewest.
func (c *Corpus) OwnersAmong(owner, repos int) (first, end int) {
	// An owner's share goes by one over the root of its index.
	times := min(repos/c.Repos, c.Owners())
	if times <= 1 {
		return owner, owner + 1
	}
	first = min((4*owner+1)*times*times/4, c.Owners()/2)
	return first, 2*first + 2
}
