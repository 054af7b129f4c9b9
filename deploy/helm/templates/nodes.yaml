{{- range $role, $values := .Values.roles }}
{{- $labels := dict "app.kubernetes.io/name" "coengage" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $role | toJson }}
{{- $hasTls := and (eq $role "server") $.Values.publicTlsSecret }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace (printf "%s-%s" $.Release.Name $role) }}
{{- $images := list (first .spec.template.spec.containers).image $.Values.rollingImage }}
{{- if and (or .spec.replicas (dig "status" "replicas" 0 .)) (not (has $.Values.image $images)) }}
{{- fail "a new image needs a full stop: upgrade with the old image and stopped=true, and wait until the pods are gone" }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  replicas: {{ if $.Values.stopped }}0{{ else }}{{ $values.replicas }}{{ end }}
  serviceName: {{ $.Release.Name }}-nodes
  podManagementPolicy: Parallel # No storage node or server becomes ready alone.
  {{- if eq $role "storage" }}
  updateStrategy: { type: OnDelete } # Only `coengage status` shows when the next storage node may restart.
  {{- end }}
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      nodeSelector: {{ $values.nodeSelector | default dict | toJson }}
      tolerations: {{ $values.tolerations | default list | toJson }}
      {{- if eq $role "storage" }}
      affinity: # One machine must not hold a majority of the copies.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: {{ $labels }} } }
      {{- end }}
      topologySpreadConstraints:
        {{- range compact (list $.Values.zoneLabel "kubernetes.io/hostname") }}
        - maxSkew: 1
          topologyKey: {{ . }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: {{ $labels }} }
        {{- end }}
      {{- if eq $role "server" }}
      terminationGracePeriodSeconds: 630 # A shard's last replica first hands it over.
      {{- end }}
      containers:
        - name: coengage
          image: {{ required "set image to a build of deploy/Dockerfile" $.Values.image | quote }}
          args: [node, {{ $role }}, --config, /etc/coengage/cluster.toml]
          env:
            - { name: COENGAGE_NODE__NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: COENGAGE_NODE__HOST, value: "$(COENGAGE_NODE__NAME).{{ $.Release.Name }}-nodes" }
            {{- with $.Values.zoneLabel }}
            - { name: COENGAGE_NODE__ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['{{ . }}']" } } }
            {{- end }}
            - { name: COENGAGE_NODE__BIND_ADDRESS, value: 0.0.0.0 }
            - { name: COENGAGE_NODE__DATA_DIRECTORY, value: /var/lib/coengage }
            - { name: COENGAGE_NODE__MACHINE_ID, value: "" }  # An image's /etc/machine-id changes with each build.
            - { name: COENGAGE_SECURITY__SECRETS_DIRECTORY, value: /etc/coengage }
            {{- if $hasTls }}
            - { name: COENGAGE_SECURITY__TLS_CERTIFICATE, value: /etc/coengage-tls/tls.crt }
            - { name: COENGAGE_SECURITY__TLS_KEY, value: /etc/coengage-tls/tls.key }
            {{- end }}
            {{- if and (eq $role "server") (not (dig "serving" "processes" 0 $.Values.settings)) }}
            - { name: COENGAGE_SERVING__PROCESSES, value: "1" }
            {{- end }}
            {{- with $.Values.settings.scenarios }}
            {{- $entries := list }}
            {{- range $name, $table := . }}
            {{- $entries = append $entries (printf "%s = %s" (toJson $name) $table) }}
            {{- end }}
            - name: COENGAGE_SCENARIOS # A shell drops a variable whose name has a hyphen.
              value: {{ printf "{%s}" (join ", " $entries) | replace "$" "$$" | quote }}
            {{- end }}
            {{- range $section, $keys := omit $.Values.settings "scenarios" }}
            {{- range $key, $value := $keys }}
            - name: COENGAGE_{{ upper $section }}__{{ upper $key }}
              value: {{ kindIs "string" $value | ternary $value (toJson $value) | replace "$" "$$" | quote }}
            {{- end }}
            {{- end }}
          {{- if eq $role "server" }}
          readinessProbe:
            httpGet: { path: /readyz, port: 8400, scheme: {{ if $hasTls }}HTTPS{{ else }}HTTP{{ end }} }
            periodSeconds: 2
          {{- else if eq $role "storage" }}
          readinessProbe: { tcpSocket: { port: 8501 } }
          {{- end }}
          resources: {{ $values.resources | toJson }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/coengage }
            - { name: temporary, mountPath: /tmp }
            - { name: cluster, mountPath: /etc/coengage, readOnly: true }
            {{- if $hasTls }}
            - { name: tls, mountPath: /etc/coengage-tls, readOnly: true }
            {{- end }}
      volumes:
        - { name: temporary, emptyDir: {} }
        - { name: cluster, secret: { secretName: {{ $.Values.clusterSecret | quote }}, defaultMode: 0440 } }
        {{- if $hasTls }}
        - { name: tls, secret: { secretName: {{ $.Values.publicTlsSecret | quote }}, defaultMode: 0440 } }
        {{- end }}
        {{- if not $values.diskSize }}
        - { name: data, emptyDir: {} }
        {{- end }}
  {{- if $values.diskSize }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ $values.diskSize | quote }} } }
        {{- with $values.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ $labels }} }
{{- end }}
