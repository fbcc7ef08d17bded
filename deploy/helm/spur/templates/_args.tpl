{{/* Each role's own flags. They take the root. */}}

{{- define "spur.args.store" }}
{{- with .Values.store }}
- {{ printf "--store=%s" (required "set store.url to an empty bucket, as s3://BUCKET" .url) | quote }}
- {{ printf "--s3-endpoints=%s" (join "," .endpoints | required "set store.endpoints to the URLs of the S3 servers") | quote }}
{{- with .region }}
- {{ printf "--s3-region=%s" . | quote }}
{{- end }}
{{- if not .secret }}
- --s3-role
{{- end }}
{{- end }}
{{- end }}

{{- define "spur.args.etcd" }}
- --name=$(POD)
- --peer-listen=:7072
- --members={{ include "spur.addresses" (dict "root" . "role" "etcd" "port" 7072 "named" true) }}
{{- end }}

{{- define "spur.args.catalog" }}
- --etcd={{ include "spur.addresses" (dict "root" . "role" "etcd" "port" 7071) }}
- --shards={{ int .Values.shards }}
- --replicas={{ int .Values.replicas }}
- --min-nodes={{ int .Values.shard.pods }}
{{- include "spur.args.store" . }}
{{- end }}

{{- define "spur.args.shard" }}
- --name=$(POD)
- --machine=$(POD)
- --zone=$(ZONE)
- --cores=$(CORES)
- --catalogs={{ include "spur.addresses" (dict "root" . "role" "catalog" "port" 7073) }}
{{- include "spur.args.store" . }}
{{- end }}

{{- define "spur.args.gateway" }}
{{- $name := include "spur.name" . }}
- --http=:7070
- --admin-token-file=/etc/spur/admin-token
- --zone=$(ZONE)
- --stop-notice={{ int .Values.gateway.stopNoticeSeconds }}s
- --catalogs={{ include "spur.addresses" (dict "root" . "role" "catalog" "port" 7073) }}
{{- with .Values.publicURL }}
- {{ printf "--public-url=%s" . | quote }}
{{- end }}
{{- /* The Service's names, but for NAME.NAMESPACE, which may be someone else's domain. */}}
- --public-url=http://{{ $name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7070
- --public-url=http://{{ $name }}.{{ .Release.Namespace }}.svc:7070
- --public-url=http://{{ $name }}:7070
{{- include "spur.args.store" . }}
{{- end }}
