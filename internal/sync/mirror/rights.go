package mirror

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/sync/forge"
)

// rights is a survey in the server's names: what its teams and readers should be. It is a pure function of the survey and of the last one's failures.
//
// A team or a repository that has failed once is spared: it keeps what it has, and the pass is in doubt, so it grants
// nothing and renews no lease. One that has failed twice running admits no one. That is safe to renew, so it can't lock everyone out.
type rights struct {
	naming
	// teams has the sorted members of the roster, and of each team that reads something.
	teams map[string][]string
	// repos has the listed repositories by their ids on the host.
	repos map[string]repoRights
	// sparedTeams keep their members, and stay among readers.
	sparedTeams map[string]bool
	// othersAccounts are sorted. They are those of the other shares, where no share knows all of the host's.
	othersAccounts []string
	// othersHidden are sorted too. Another share has had them, and may lack them only because a part fails.
	othersHidden      []string
	knowsOnlyGrantees bool
	// sparedOwners begin the places, in lower case, of the repositories of organisations that are spared whole.
	sparedOwners []string
	// mayHideAccounts says that someone who is off the roster may only be of an organisation, a team or a repository that fails.
	mayHideAccounts bool
	// doubt is why nothing may be granted or renewed, or nil. emptied is why some parts admit no one, or nil.
	doubt, emptied error
}

type repoRights struct {
	origin   api.Origin
	audience audience
	// readers are sorted.
	readers  []string
	isSpared bool
	// keepsOthers says that a spared team which the survey doesn't give it stays among its readers.
	keepsOthers bool
}

// rightsOf takes a function that gives the place of a path on the host.
func rightsOf(survey *forge.Survey, names naming, isLinked bool, failedBefore []string, placeOf func(path string) string) *rights {
	r := &rights{naming: names, knowsOnlyGrantees: survey.AccountsAreGrantees, teams: map[string][]string{}, repos: map[string]repoRights{}, sparedTeams: map[string]bool{}}
	for _, part := range slices.Sorted(maps.Keys(survey.Failed)) {
		r.mayHideAccounts = r.mayHideAccounts || !strings.HasPrefix(part, forge.OwnerPart(""))
		if slices.Contains(failedBefore, part) {
			r.emptied = errors.Join(r.emptied, fmt.Errorf("%s admits no one, since it has failed twice running, or as the lease runs out: %w", part, survey.Failed[part]))
			continue
		}
		r.doubt = errors.Join(r.doubt, fmt.Errorf("%s can't be read: %w", part, survey.Failed[part]))
		r.sparedTeams[r.Team(part)] = true
		if owner, isOwner := strings.CutPrefix(part, forge.OwnerPart("")); isOwner {
			r.sparedOwners = append(r.sparedOwners, strings.ToLower(path.Dir(placeOf(owner+"/any")))+"/")
		}
	}
	users := userNames(survey.Accounts, isLinked)
	accounts := slices.Sorted(maps.Values(users))
	for _, team := range []string{api.RosterTeam, r.Accounts()} {
		r.teams[team], r.sparedTeams[team] = accounts, r.doubt != nil && survey.AccountsAreGrantees
	}
	r.mayHideAccounts = (r.mayHideAccounts || survey.HasSilentOwner) && survey.AccountsAreGrantees
	if r.mayHideAccounts && r.Share != "" {
		r.sparedTeams[r.Accounts()] = true // That keeps other shares from deleting their tokens. See hidden.
	}
	if r.doubt != nil {
		// A repository that is spared may have any of them.
		for group, members := range survey.Groups {
			r.teams[r.teamOf(group)] = namesOf(members, users)
		}
		r.teams[r.teamOf(forge.Everyone)], r.sparedTeams[r.teamOf(forge.Everyone)] = accounts, survey.AccountsAreGrantees
	}
	for id, grant := range survey.Repos {
		var readers []string
		for _, account := range grant.Users {
			user, isAccount := users[account]
			if !isAccount {
				continue
			}
			reader, team := r.directReader(account, user)
			readers = append(readers, reader)
			if team != "" {
				r.teams[team] = []string{user}
			}
		}
		for _, group := range grant.Groups {
			team := r.teamOf(group)
			switch _, isKnown := r.teams[team]; {
			case isKnown:
			case group == forge.Everyone:
				r.teams[team] = accounts
			default:
				r.teams[team] = namesOf(survey.Groups[group], users)
			}
			readers = append(readers, "team:"+team)
		}
		origin := api.Origin{Place: placeOf(grant.Path), HostID: strconv.FormatInt(id, 10), Created: grant.Created}
		isSpared := grant.IsPartial && r.doubt != nil && !slices.Contains(failedBefore, forge.RepoPart(id))
		r.repos[origin.HostID] = repoRights{origin: origin, audience: audienceOf(grant.Path, grant.Reach), readers: sortedSet(readers), isSpared: isSpared}
	}
	return r
}

// userNames leaves out each account that no one signs in as: one that isn't linked, or that shares its subject with another.
func userNames(accounts map[int64]string, isLinked bool) map[int64]string {
	names, holders := map[int64]string{}, map[string]int{}
	for _, subject := range accounts {
		holders[subject]++
	}
	for id, subject := range accounts {
		linked := api.LinkedUserPrefix + subject
		switch {
		case !isLinked:
			names[id] = hostUser(id)
		case subject != "" && holders[subject] == 1 && limits.CheckName("a user's name", linked) == nil:
			names[id] = linked
		}
	}
	return names
}

func hostUser(id int64) string { return api.HostUserPrefix + strconv.FormatInt(id, 10) }

func namesOf(ids []int64, users map[int64]string) (names []string) {
	for _, id := range ids {
		if name, isAccount := users[id]; isAccount {
			names = append(names, name)
		}
	}
	return sortedSet(names)
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// without returns the names that a sorted list lacks.
func without(names, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return holdsName(sorted, name) })
}

func holdsName(sorted []string, name string) bool {
	_, isFound := slices.BinarySearch(sorted, name)
	return isFound
}

// of returns the rights of the host's repository that the server's is, whatever their names. isListed is false if it is none of them.
func (r *rights) of(repo *api.Repo) (_ repoRights, isListed bool) {
	listed, hasID := r.repos[repo.Origin.HostID]
	if !hasID || repo.Origin.Former || !repo.Origin.HasSameID(listed.origin) {
		return repoRights{}, false
	}
	return listed, true
}

// isOfSparedOwner reports a repository that may be unlisted only because its organisation couldn't be read.
func (r *rights) isOfSparedOwner(repo *api.Repo) bool {
	_, isListed := r.of(repo)
	place := strings.ToLower(repo.Origin.Place)
	return !isListed && slices.ContainsFunc(r.sparedOwners, func(owner string) bool { return strings.HasPrefix(place, owner) })
}

// noteSparedReaders takes the server's repositories, and sets keepsOthers.
func (r *rights) noteSparedReaders(repos []api.Repo) {
	for _, repo := range repos {
		listed, isListed := r.of(&repo)
		if isListed && slices.ContainsFunc(without(repo.Readers, listed.readers), r.isSparedReader) {
			listed.keepsOthers = true
			r.repos[repo.Origin.HostID] = listed
		}
	}
}

func (r *rights) isSparedReader(reader string) bool {
	return r.sparedTeams[strings.TrimPrefix(reader, "team:")] && reader != "team:"+r.teamOf(forge.Everyone)
}

// keepEarlier takes the server's teams, and lets those of frozen repositories keep the members whom the host still admits.
func (r *rights) keepEarlier(teams map[string][]string) {
	for team, members := range teams {
		id, isEarlier := strings.CutPrefix(team, r.earlierTeam(""))
		listed, isListed := r.repos[id]
		if !isEarlier || !isListed {
			continue
		}
		r.sparedTeams[team] = r.doubt != nil
		r.teams[team] = slices.DeleteFunc(slices.Clone(members), func(user string) bool { return !r.admits(listed, user) })
	}
}

// keepRosterChanges takes the roster's sorted members from before the survey and from after it. Another share may have
// changed it on a later reading of the host, so that stands.
func (r *rights) keepRosterChanges(before, after []string) {
	if r.Share != "" {
		r.teams[api.RosterTeam] = sortedSet(append(without(r.teams[api.RosterTeam], without(before, after)), without(after, before)...))
	}
}

func (r *rights) admits(repo repoRights, user string) bool {
	return slices.ContainsFunc(repo.readers, func(reader string) bool {
		return reader == "user:"+user || holdsName(r.teams[strings.TrimPrefix(reader, "team:")], user)
	})
}

// leaving returns those of a team's members who must go.
func (r *rights) leaving(team string, members []string) []string {
	_, isKnown := r.teams[team]
	// A repository that is spared may have any direct reader.
	isOfSparedPart := !isKnown && (len(r.sparedOwners) > 0 || r.doubt != nil && isOfKind(team, userGroup))
	if r.sparedTeams[team] || isOfSparedPart {
		return nil
	}
	if team == api.RosterTeam {
		return r.notAccounts(members)
	}
	return without(members, r.teams[team])
}

// notAccounts returns those of some users who may not be on the roster.
func (r *rights) notAccounts(users []string) []string {
	return without(without(users, r.teams[api.RosterTeam]), r.othersAccounts)
}

// joining returns who must be added to a team's sorted members.
func (r *rights) joining(team string, members []string) []string {
	if r.doubt != nil {
		return nil
	}
	return without(r.teams[team], members)
}

// hidden returns those of a share's accounts that stay so although it hasn't found them. They must be noted as absent before its lease is renewed.
func (r *rights) hidden(accounts []string) []string {
	if r.doubt != nil || !r.sparedTeams[r.Accounts()] {
		return nil
	}
	return without(accounts, r.teams[r.Accounts()])
}

// noteOthers takes the sorted members of the other shares' teams. An account that its share has noted as absent keeps its tokens, but no place on the roster.
func (r *rights) noteOthers(teams map[string][]string) {
	var found, all []string
	for team, members := range teams {
		if isOfKind(team, copied.AccountsGroup) {
			absent := teams[strings.TrimSuffix(team, copied.AccountsGroup)+copied.AbsentGroup]
			found, all = append(found, without(members, absent)...), append(all, members...)
		}
	}
	r.othersAccounts = sortedSet(found)
	r.othersHidden = without(sortedSet(all), r.othersAccounts)
}

// absences sorts out the users who have had a place or a token, and aren't among the accounts. A listing can skip
// someone, so only those who were absent from the last one too have gone. Until then the roster keeps them out.
func (r *rights) absences(known, absentBefore []string) (absent, gone []string) {
	if r.sparedTeams[api.RosterTeam] {
		return absentBefore, nil
	}
	if r.mayHideAccounts {
		return without(absentBefore, r.teams[r.Accounts()]), nil
	}
	gone = without(r.notAccounts(absentBefore), r.othersHidden)
	return without(r.notAccounts(sortedSet(known)), gone), gone
}

// doubtVanished doubts a listing that suddenly lacks many of the repositories that have readers from it. They lose those, so the next pass believes it.
func (r *rights) doubtVanished(repos []api.Repo, maxDelete int) {
	vanished := 0
	for _, repo := range repos {
		if _, isListed := r.of(&repo); !isListed && !r.isOfSparedOwner(&repo) && repo.Origin.HostID != "" && slices.ContainsFunc(repo.Readers, r.OwnsReader) {
			vanished++
		}
	}
	if vanished > maxDelete || vanished > 0 && len(r.repos) == 0 {
		r.doubt = errors.Join(r.doubt, fmt.Errorf("the host no longer lists %d repositories, which lose its readers", vanished))
	}
}
