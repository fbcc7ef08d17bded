package node

// offerPreparations has the replica begin those that its steps and pushes call for. The caller is one of its tasks.
func (r *replica) offerPreparations() {
	if r.engine.Unprepared().CanBegin {
		r.life.tasks.Go(r.prepare)
	}
}

func (r *replica) prepare() {
	for r.engine.Unprepared().CanBegin && r.life.ctx.Err() == nil {
		r.life.retire(r.engine.Prepare(r.life.ctx)) // Any other failure only leaves the work to the step.
		r.feed.progress.Fire()
	}
}
