# The witness, for a cluster at a third site. Never applied to one: see ../README.md.
apiVersion: v1
kind: Service
metadata:
  name: witness
  namespace: twinsurge
spec:
  clusterIP: None
  selector: {app: twinsurge, role: witness}
  ports:
    - {name: metrics, port: 7600}
    - {name: peers, port: 7601}
---
# It keeps nothing, but two must never run at once. A Deployment would replace a pod that is only out of touch.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: witness
  namespace: twinsurge
spec:
  serviceName: witness
  replicas: 1
  selector:
    matchLabels: {app: twinsurge, role: witness}
  template:
    metadata:
      labels: {app: twinsurge, role: witness}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7600, fsGroup: 7600, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: witness
          image: twinsurge # your build of the Dockerfile
          args:
            - witness
            - --listen=:7600
            - --peer-listen=:7601
            - --certs=/etc/twinsurge
            - --log-format=json
          ports:
            - {name: metrics, containerPort: 7600}
          readinessProbe:
            httpGet: {path: /healthz, port: metrics, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 250m, memory: 256Mi}
            limits: {memory: 256Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: certs, mountPath: /etc/twinsurge, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: witness-certs}}
