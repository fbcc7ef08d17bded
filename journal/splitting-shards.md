# Splitting shards
