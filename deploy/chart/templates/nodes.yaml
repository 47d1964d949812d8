{{- $seeds := include "tidetable.seeds" . }}
{{- range $group := .Values.groups }}
{{- with $.Values }}
{{- $labels := dict "app" "tidetable" }}
{{- $machines := deepCopy .nodeSelector }}
{{- if $group.zone }}
{{- $_ := set $labels "group" $group.name }}
{{- $_ := set $machines "topology.kubernetes.io/zone" $group.zone }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $group.name }}
spec:
  serviceName: nodes
  ordinals: {start: {{ int64 $group.first }}}
  replicas: {{ sub (add1 $group.last) $group.first }}
  # No node is ready until a majority of the voters runs.
  podManagementPolicy: Parallel
  # A ready node may still lack copies, and the groups would roll side by side. So the operator replaces pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ int64 .stopSeconds }}
      nodeSelector: {{ toJson $machines }}
      tolerations: {{ toJson .tolerations }}
      imagePullSecrets: {{ toJson .imagePullSecrets }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidetable}
      containers:
        - name: node
          image: {{ toJson .image }}
          args:
            - node
            - --id=$(POD)
            - --advertise=$(POD).nodes.{{ $.Release.Namespace }}.svc
            - --bind=0.0.0.0:7400
            - --seeds={{ $seeds }}
            - --data=/var/lib/tidetable/data
            - --secrets=/etc/tidetable/secrets
            {{- with $group.zone }}
            - {{ include "tidetable.argument" (list "--domain" .) }}
            {{- end }}
            {{- if .job.jar }}
            - {{ include "tidetable.argument" (list "--job" (print (ternary "" "/etc/tidetable/job/" (empty .job.configMap)) .job.jar)) }}
            {{- end }}
            {{- range $name, $value := .job.parameters }}
            - {{ include "tidetable.argument" (list (print "--param=" $name) $value) }}
            {{- end }}
            {{- range $name, $value := .settings }}
            - {{ include "tidetable.argument" (list (print "--" $name) $value) }}
            {{- end }}
            {{- if .settingsSecret }}
            - --config=/etc/tidetable/settings/node.conf
            {{- end }}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # A pod that is replaced gets a new address, and Java would remember the old one for 30 s.
            - {name: TIDETABLE_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1}
          resources:
            # No limit on processor time: its throttling pauses the whole process, and reads with it.
            requests: {cpu: {{ quote .cpu }}, memory: {{ quote .memory }}}
            limits: {memory: {{ quote .memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          readinessProbe:
            httpGet: {path: /readyz, port: 7401, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 2
          # The cluster passes over a stuck node by itself, so this is patient: an overload must not restart every node.
          livenessProbe:
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 15
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidetable}
            - {name: tmp, mountPath: /tmp}
            - {name: secrets, mountPath: /etc/tidetable/secrets, readOnly: true}
            {{- if .job.configMap }}
            - {name: job, mountPath: /etc/tidetable/job, readOnly: true}
            {{- end }}
            {{- if .settingsSecret }}
            - {name: settings, mountPath: /etc/tidetable/settings, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: secrets
          secret: {secretName: {{ quote .secret }}, defaultMode: 0440}
        {{- with .job.configMap }}
        - name: job
          configMap: {name: {{ quote . }}}
        {{- end }}
        {{- with .settingsSecret }}
        - name: settings
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .storage }}}
{{- end }}
{{- end }}
