package catalog

// Touched names the runs whose records or copies may have changed since the last call, or says that all may have.
func (v *View) Touched() (runs map[uint64]struct{}, all bool) {
	runs, all = v.touched, v.touchedAt != v.epoch+v.upheavals
	v.touched, v.touchedAt = map[uint64]struct{}{}, v.epoch+v.upheavals
	return runs, all
}
