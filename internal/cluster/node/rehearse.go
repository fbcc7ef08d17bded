package node

// offerRehearsals has the replica begin those that its steps and pushes call for. The caller is one of its tasks.
func (r *replica) offerRehearsals() {
	if r.engine.Unrehearsed().CanBegin {
		r.tasks.Go(r.rehearse)
	}
}

func (r *replica) rehearse() {
	for r.engine.Unrehearsed().CanBegin && r.ctx.Err() == nil {
		r.retire(r.engine.Rehearse(r.ctx)) // Any other failure only leaves the work to the step.
		r.feed.progress.Fire()
	}
}
