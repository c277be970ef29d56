# One region. For the other, swap "east" and "west". Never applied to a cluster: see ../README.md.
apiVersion: v1
kind: Service
metadata:
  name: east
  namespace: twinsurge
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes must find each other in order to become ready
  selector: {app: twinsurge, region: east}
  ports:
    - {name: clients, port: 7600}
    - {name: readers, port: 7603}
    - {name: peers, port: 7601}
    - {name: etcd, port: 7602}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: east
  namespace: twinsurge
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: twinsurge, region: east}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: east
  namespace: twinsurge
spec:
  serviceName: east
  replicas: 3
  podManagementPolicy: Parallel # no node is ready until three have started
  selector:
    matchLabels: {app: twinsurge, region: east}
  template:
    metadata:
      labels: {app: twinsurge, region: east}
    spec:
      terminationGracePeriodSeconds: 30 # handing over can take 21 s
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7600, fsGroup: 7600, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: twinsurge, region: east}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway # so that the region can grow while a zone is down
          labelSelector:
            matchLabels: {app: twinsurge, region: east}
      containers:
        - name: node
          image: twinsurge # your build of the Dockerfile
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: TWINSURGE_CLUSTER, valueFrom: {configMapKeyRef: {name: cluster, key: name}}}
          args:
            - node
            - --name=$(POD)
            - --region=east
            - --domain=$(ZONE)
            - --advertise=$(POD).east.twinsurge.svc.cluster.local
            - --listen=:7600
            - --peer-listen=:7601
            - --etcd-listen=:7602
            - --join=east-0.east.twinsurge.svc.cluster.local:7601,east-1.east.twinsurge.svc.cluster.local:7601,east-2.east.twinsurge.svc.cluster.local:7601
            - --twin=west-0.west.twinsurge.svc.cluster.local:7601,west-1.west.twinsurge.svc.cluster.local:7601,west-2.west.twinsurge.svc.cluster.local:7601
            - --witness=witness.twinsurge.svc.cluster.local:7601 # leave it out if there is none
            - --data-dir=/var/lib/twinsurge
            - --run-dir=/run/twinsurge
            - --certs=/etc/twinsurge
            - --log-format=json
          ports:
            - {name: clients, containerPort: 7600}
            - {name: readers, containerPort: 7603}
          # Readiness is strict, so a rollout waits until each node has its vote back.
          # There is no liveness probe: restarting nodes that are only slow can cost a log its majority.
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 4, memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/twinsurge}
            - {name: run, mountPath: /run/twinsurge}
            - {name: certs, mountPath: /etc/twinsurge, readOnly: true}
      volumes:
        # It outlives a crash of the container, which then proves by it that its volume is the latest.
        - {name: run, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: certs, secret: {secretName: east-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
