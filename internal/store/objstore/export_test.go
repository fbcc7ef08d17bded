package objstore

// MakeRenewalDue makes a role's keys as old as those that are renewed, and leaves them valid.
func MakeRenewalDue(store Store) {
	r := store.(*s3Store).hosts.role
	r.held.Store(&roleKeys{Value: r.held.Load().Value})
}

// AwaitRenewal returns once no renewal is under way.
func AwaitRenewal(store Store) {
	<-store.(*s3Store).hosts.role.renewals.DoChan("", func() (any, error) { return nil, nil })
}
