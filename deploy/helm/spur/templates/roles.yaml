{{- /*
Each role is one StatefulSet over all zones, so that a rollout restarts one of its pods at a time.
With one for each zone, they would roll side by side, and take down both replicas of a shard.
*/}}
{{- range $role, $port := dict "etcd" 7071 "catalog" 7073 "gateway" 7075 "shard" 7100 }}
{{- $this := dict "root" $ "role" $role }}
{{- $values := get $.Values $role }}
{{- $name := printf "%s-%s" (include "spur.name" $) $role }}
{{- $selector := include "spur.selector" $this }}
{{- $image := printf "%s:%s" (required "set image.repository to where you have pushed the image" $.Values.image.repository) ($.Values.image.tag | default $.Chart.AppVersion | toString) }}
{{- $isGateway := eq $role "gateway" }}
{{- $needsZone := has $role (list "gateway" "shard") }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  clusterIP: None
  # A pod becomes ready only after its peers have called it.
  publishNotReadyAddresses: true
  selector: {{- $selector | nindent 4 }}
  ports:
    - {name: rpc, port: {{ $port }}}
    - {name: metrics, port: {{ add $port 1000 }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $selector | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $selector | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ include "spur.pods" $this }}
  # No pod of a new cluster is ready before the others have started.
  podManagementPolicy: Parallel
  minReadySeconds: {{ int $.Values.minReadySeconds }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      {{- with $values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      # Spur would read the variables of a Service whose name begins with spur as its flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with $values.nodeSelector }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with $values.tolerations }}
      tolerations: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- if $isGateway }}
      # After its notice, a gateway waits up to two minutes for the readers of exports.
      terminationGracePeriodSeconds: {{ add $values.stopNoticeSeconds 150 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # A pod's volume binds it to its zone. A rule on the differences between zones would keep it out of that zone while another is down.
      # So each zone has a limit of its own, which is what maxSkew means where there are fewer zones than minDomains.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: {{ include "spur.mostInZone" (dict "pods" (include "spur.pods" $this) "running" (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name)) }}
          minDomains: 100
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
        {{- end }}
      {{- if $needsZone }}
      # Without its zone, a process would seem to work, and both replicas of a shard could share one.
      initContainers:
        - name: has-zone
          image: {{ quote $image }}
          command: [sh, -c, ': "${ZONE:?this pod has no label topology.kubernetes.io/zone, which Kubernetes copies from its node since 1.35}"']
          env: {{- include "spur.zone" $ | nindent 12 }}
          resources: {{- toYaml $values.resources | nindent 12 }}
          securityContext: {{- include "spur.confined" $ | nindent 12 }}
      {{- end }}
      containers:
        - name: {{ $role }}
          image: {{ quote $image }}
          args:
            - {{ $role }}
            - --secret-file=/etc/spur/cluster-secret
            - --listen=:{{ $port }}
            - --advertise=$(POD).{{ include "spur.domain" $this }}:{{ $port }}
            - --metrics-listen=:{{ add $port 1000 }}
            {{- if not $isGateway }}
            - --data=/data/{{ $role }}
            {{- end }}
            {{- include (printf "spur.args.%s" $role) $ | trim | nindent 12 }}
            {{- range $values.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if $needsZone }}
            {{- include "spur.zone" $ | nindent 12 }}
            {{- end }}
            {{- if eq $role "shard" }}
            - name: CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            {{- end }}
            {{- with $values.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          {{- if and $.Values.store.secret (ne $role "etcd") }}
          envFrom:
            - secretRef: {name: {{ quote $.Values.store.secret }}}
          {{- end }}
          ports:
            - {name: rpc, containerPort: {{ $port }}}
            - {name: metrics, containerPort: {{ add $port 1000 }}}
            {{- if $isGateway }}
            - {name: http, containerPort: 7070}
            {{- end }}
          # /healthz answers from the start, however long a restore takes, so no startup probe is needed.
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 3
          resources: {{- toYaml $values.resources | nindent 12 }}
          securityContext: {{- include "spur.confined" $ | nindent 12 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/spur, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: data, mountPath: /data}
      volumes:
        - name: secret
          secret: {secretName: {{ quote $.Values.secret }}, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
        {{- if $isGateway }}
        - name: data
          emptyDir: {}
        {{- end }}
  {{- if not $isGateway }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.storage }}}
  {{- end }}
{{- end }}
