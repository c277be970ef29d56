package apiv1

// SetAsideLogs returns those of every shard and every node.
func (s *Status) SetAsideLogs() (logs []*SetAsideLog) {
	for _, shard := range s.GetShards() {
		logs = append(logs, shard.SetAside...)
	}
	for _, node := range s.GetNodes() {
		logs = append(logs, node.SetAside...)
	}
	return logs
}
