# docs/kubernetes.md is the guide to these values.

image:
  # Required. Build the Dockerfile, and push the image where your nodes can pull it.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The Secret that has the keys cluster-secret and admin-token. Each of its keys is a file in /etc/spur.
secret: spur

store:
  # Required: an empty bucket, as s3://BUCKET or s3://BUCKET/PREFIX, and its servers' URLs.
  url: ""
  endpoints: []
  region: ""
  # The Secret that has AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Without one, pods use the AWS role of their service account.
  secret: spur-store

# The shape of a new cluster. Leave these two as they are afterwards, and run `spur resize`.
shards: 24
replicas: 2

# The URL that users open. Links lead there, and the Ingress takes its host.
publicURL: ""
ingress:
  enabled: false
  className: ""
  annotations: {}
  # The Secret that has the certificate.
  tlsSecret: ""

serviceAccountName: ""
clusterDomain: cluster.local
# A rollout waits this long after each pod is ready. It outlasts the 30 s for which CoreDNS may still give the pod's old address.
minReadySeconds: 35

# Each role takes further flags in `args`, and also `env`, `nodeSelector`, `tolerations` and `podAnnotations`.
# An empty storageClass is the cluster's default. The class must bind with WaitForFirstConsumer.

# The volumes of etcd are no cache.
etcd:
  # 3, or 5 to outlast a restart while another member is down. It can't change after the install.
  pods: 3
  storage: 16Gi
  storageClass: ""
  resources:
    requests: {cpu: 500m, memory: 1Gi}

catalog:
  pods: 3
  storage: 20Gi
  storageClass: ""
  resources:
    requests: {cpu: 500m, memory: 2Gi}

gateway:
  # Give each zone equally many.
  pods: 3
  # How long a stopping gateway still serves, while Services and load balancers turn away from it.
  stopNoticeSeconds: 10
  resources:
    requests: {cpu: "1", memory: 1Gi}

shard:
  # Give each zone equally many. Drain a pod before you remove it.
  pods: 6
  storage: 100Gi
  storageClass: ""
  # The cache grows to fit the memory limit, so keep one. The process is given as many cores as it requests.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
