# Generated from proto/twinsurge/v1 by "make generate". Do not edit.

openapi: 3.0.3
info:
    title: twinsurge
    description: Exact surge-pricing aggregates, active in two regions. Any node answers any call.
    version: v1
paths:
    /v1/batches:
        get:
            tags:
                - Surge
            description: Says which batches of a source the region remembers, and stores nothing.
            operationId: Surge_ListBatches
            parameters:
                - name: source
                  in: query
                  schema:
                    type: string
                - name: page
                  in: query
                  description: The seqs from 65,536 times this, and before the next multiple.
                  schema:
                    type: string
                - name: skip
                  in: query
                  description: 'If count is given: only the batches that overlap so many of the page''s seqs, after its first `skip`.'
                  schema:
                    type: integer
                    format: uint32
                - name: count
                  in: query
                  schema:
                    type: integer
                    format: uint32
                - name: more_pages
                  in: query
                  description: Up to 1,024 other pages of the source, of which it asks only whether they are reserved. They must be in the same log as `page`.
                  schema:
                    type: array
                    items:
                        type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListBatchesResponse'
    /v1/caps:
        get:
            tags:
                - Pricing
            operationId: Pricing_ListCaps
            parameters:
                - name: all
                  in: query
                  description: Also those that have been lifted or have run out.
                  schema:
                    type: boolean
                - name: id
                  in: query
                  description: Only those with this id or first_id, whether or not they have ended. Every cap that a kept price names is found.
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListCapsResponse'
        post:
            tags:
                - Pricing
            description: Holds multipliers down at once, without steps. Where caps overlap, the lowest wins.
            operationId: Pricing_SetCap
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/SetCapRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Cap'
    /v1/caps/{id}:
        delete:
            tags:
                - Pricing
            description: Ends a cap for good. Prices then climb by steps.
            operationId: Pricing_LiftCap
            parameters:
                - name: id
                  in: path
                  required: true
                  schema:
                    type: string
                - name: reason
                  in: query
                  description: Why, for the audit line. Up to 1,000 bytes.
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/LiftCapResponse'
    /v1/cells:
        get:
            tags:
                - Surge
            description: Lists the cells of an area that have an event in any window, each as GetCell would give it.
            operationId: Surge_ListCells
            parameters:
                - name: area
                  in: query
                  description: 'As in ReadAreaRequest. Left out: everywhere.'
                  schema:
                    type: array
                    items:
                        type: string
                - name: window_end_ms
                  in: query
                  description: As in GetCellRequest. After the first page, give that page's window_end_ms, so that all pages have the same windows.
                  schema:
                    type: string
                - name: min_watermark_ms
                  in: query
                  schema:
                    type: string
                - name: product
                  in: query
                  schema:
                    type: string
                - name: after
                  in: query
                  description: The last page's next.
                  schema:
                    type: string
                - name: range
                  in: query
                  description: Only the cells of this range, from 0. Going through the ranges one by one is the cheapest way to read every cell.
                  schema:
                    type: integer
                    format: uint32
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListCellsResponse'
    /v1/cells/{cell}:
        get:
            tags:
                - Surge
            operationId: Surge_GetCell
            parameters:
                - name: cell
                  in: path
                  description: An H3 index in hex or, here and in every other read, LAT,LNG for the cell around that point.
                  required: true
                  schema:
                    type: string
                - name: window_end_ms
                  in: query
                  description: 'A whole second. Left out: the end of the second now open.'
                  schema:
                    type: string
                - name: min_watermark_ms
                  in: query
                  description: Waits up to 2 s for watermark_ms to get here.
                  schema:
                    type: string
                - name: product
                  in: query
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Cell'
    /v1/cells/{cell}/multiplier:
        get:
            tags:
                - Surge
            operationId: Surge_GetMultiplier
            parameters:
                - name: cell
                  in: path
                  required: true
                  schema:
                    type: string
                - name: at_ms
                  in: query
                  description: If given, the answer is the publication that was in force at this time. Its partial says that a later one may be missing here.
                  schema:
                    type: string
                - name: product
                  in: query
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Multiplier'
    /v1/cells/{cell}/multipliers:
        get:
            tags:
                - Surge
            description: Lists a cell's publications, from the history. Either region has those of both.
            operationId: Surge_ListMultipliers
            parameters:
                - name: cell
                  in: path
                  required: true
                  schema:
                    type: string
                - name: from_ms
                  in: query
                  description: Of published_ms, both included. With no from_ms it begins with the publication that was in force at the start of the history.
                  schema:
                    type: string
                - name: to_ms
                  in: query
                  description: 'Left out: now.'
                  schema:
                    type: string
                - name: product
                  in: query
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListMultipliersResponse'
    /v1/cells:read:
        post:
            tags:
                - Surge
            operationId: Surge_ReadCells
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/ReadCellsRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ReadCellsResponse'
    /v1/cluster:init:
        post:
            tags:
                - Admin
            description: |-
                Founds a new cluster, in both regions. It is refused as unavailable until both
                 answer, and as a conflict if any node has data.
            operationId: Admin_InitCluster
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/InitClusterRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/InitClusterResponse'
    /v1/events:
        post:
            tags:
                - Surge
            description: Stores events. An answer means that they are on a majority's disks.
            operationId: Surge_Send
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/SendRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/SendResponse'
    /v1/multipliers:
        get:
            tags:
                - Surge
            description: Lists the cells of an area that are priced above 1.0, or the highest of them.
            operationId: Surge_ReadArea
            parameters:
                - name: area
                  in: query
                  description: |-
                    Each is an H3 cell of the cluster's resolution or a coarser one, LAT,LNG for one cell, or a circle
                     such as 40.75,-73.99,5km. At most 1,000. Left out: everywhere.
                  schema:
                    type: array
                    items:
                        type: string
                - name: above
                  in: query
                  description: 'Only the cells that are priced above this. Left out, and at least: 1.0.'
                  schema:
                    type: number
                    format: double
                - name: top
                  in: query
                  description: Only so many of the highest. At most 10,000.
                  schema:
                    type: integer
                    format: uint32
                - name: product
                  in: query
                  schema:
                    type: string
                - name: after
                  in: query
                  description: The last page's next.
                  schema:
                    type: string
                - name: patience_ms
                  in: query
                  description: 'Refuses the zones that aren''t whole by then. Left out: about 3 s.'
                  schema:
                    type: integer
                    format: uint32
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ReadAreaResponse'
    /v1/multipliers:mirror:
        get:
            tags:
                - Surge
            description: A watch with a snapshot, in the packed form that the client libraries' mirrors read.
            operationId: Surge_MirrorMultipliers
            parameters:
                - name: area
                  in: query
                  description: As in ReadAreaRequest.
                  schema:
                    type: array
                    items:
                        type: string
                - name: product
                  in: query
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/MirrorUpdate'
    /v1/multipliers:read:
        post:
            tags:
                - Surge
            operationId: Surge_ReadMultipliers
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/ReadMultipliersRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ReadMultipliersResponse'
    /v1/multipliers:watch:
        get:
            tags:
                - Surge
            description: 'Streams publications as they happen. Over REST: one JSON object a line.'
            operationId: Surge_WatchMultipliers
            parameters:
                - name: zone
                  in: query
                  description: 'An H3 cell of resolution 3, or LAT,LNG in one. Left out: every zone.'
                  schema:
                    type: string
                - name: product
                  in: query
                  schema:
                    type: string
                - name: area
                  in: query
                  description: 'In place of zone: as in ReadAreaRequest.'
                  schema:
                    type: array
                    items:
                        type: string
                - name: snapshot
                  in: query
                  description: Begins with every cell above 1.0 and snapshot_done, skips no publication after that, and tells its watermark at least twice a second.
                  schema:
                    type: boolean
                - name: notices
                  in: query
                  description: |-
                    In each second of a cut a stream has a message with unconfirmed_region, and no cell. One with Twinsurge-Keep-Alive needs this for those.
                     Over gRPC and Connect, this also gives a quiet stream an empty message every 5 s, so that a proxy keeps it open.
                  schema:
                    type: boolean
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Multiplier'
    /v1/nodes/{name}:remove:
        post:
            tags:
                - Admin
            description: Starts draining a node. It leaves Status.nodes once nothing depends on it.
            operationId: Admin_RemoveNode
            parameters:
                - name: name
                  in: path
                  required: true
                  schema:
                    type: string
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/RemoveNodeRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/RemoveNodeResponse'
    /v1/policy:
        get:
            tags:
                - Pricing
            description: Gives the policy in force, or an earlier one by its version.
            operationId: Pricing_GetPolicy
            parameters:
                - name: version
                  in: query
                  description: Left out, it is the one in force. Every version that a kept price names is found.
                  schema:
                    type: string
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Policy'
        put:
            tags:
                - Pricing
            description: Replaces all the rules.
            operationId: Pricing_PutPolicy
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/PutPolicyRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Policy'
    /v1/policy/versions:
        get:
            tags:
                - Pricing
            description: Lists the policies that are kept, the one in force first.
            operationId: Pricing_ListPolicies
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListPoliciesResponse'
    /v1/products:
        get:
            tags:
                - Catalog
            operationId: Catalog_ListProducts
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListProductsResponse'
        post:
            tags:
                - Catalog
            description: Adds a product, for good.
            operationId: Catalog_AddProduct
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/AddProductRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Product'
    /v1/ranges/{range}/cells:
        get:
            tags:
                - Admin
            description: Pages through the totals of every cell of one range.
            operationId: Admin_ScanRange
            parameters:
                - name: range
                  in: path
                  required: true
                  schema:
                    type: integer
                    format: uint32
                - name: after
                  in: query
                  description: The cell of the previous page's last row, in decimal as the row has it, or in hex.
                  schema:
                    type: string
                - name: limit
                  in: query
                  schema:
                    type: integer
                    format: uint32
                - name: signals
                  in: query
                  description: After the cells, it goes on with a row for each signal that each has seen.
                  schema:
                    type: boolean
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ScanRangeResponse'
    /v1/ranges/{range}/multipliers:
        get:
            tags:
                - Surge
            description: Pages through the publications of every cell and product of one range, and goes on as more are made.
            operationId: Surge_ScanHistory
            parameters:
                - name: range
                  in: path
                  required: true
                  schema:
                    type: integer
                    format: uint32
                - name: cursor
                  in: query
                  description: |-
                    The last page's, from any node of either region. Left out, it begins with the oldest that is kept.
                     It is refused with a wider span or another zone than it was read under.
                  schema:
                    type: string
                - name: from_ms
                  in: query
                  description: Only those that came into force from one time to another, both included.
                  schema:
                    type: string
                - name: to_ms
                  in: query
                  schema:
                    type: string
                - name: zone
                  in: query
                  description: Only those of an H3 cell of resolution 3.
                  schema:
                    type: string
                - name: limit
                  in: query
                  description: 'A page ends after so many, or sooner to stay under 4 MiB. Left out, and at most: 10,000.'
                  schema:
                    type: integer
                    format: uint32
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ScanHistoryResponse'
    /v1/region:abandon:
        post:
            tags:
                - Admin
            description: |-
                Lets waiting logs go on without the named nodes. What only they held is lost.
                 It is refused if one of them answers, or if the other region hears such a log running.
            operationId: Admin_AbandonReplicas
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/AbandonReplicasRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/AbandonReplicasResponse'
    /v1/region:rebuild-twin:
        post:
            tags:
                - Admin
            description: Refills the other region, which has started over or on empty disks, from this one.
            operationId: Admin_RebuildTwin
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/RebuildTwinRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/RebuildTwinResponse'
    /v1/region:resume:
        post:
            tags:
                - Admin
            description: The operator's word that the other region took nothing over while this one was down.
            operationId: Admin_ResumePricing
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/ResumePricingRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ResumePricingResponse'
    /v1/region:start-over:
        post:
            tags:
                - Admin
            description: Has a region that needs a rebuild give the other all that its logs hold, and then forget it.
            operationId: Admin_StartOver
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/StartOverRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/StartOverResponse'
    /v1/region:take-back:
        post:
            tags:
                - Admin
            description: |-
                Has the running logs take the events of the logs that a node has set aside, also those that are past the age limit,
                 or from before a rebuild or a restore. An event that might count twice is left out.
            operationId: Admin_TakeBack
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/TakeBackRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/TakeBackResponse'
    /v1/region:takeover:
        post:
            tags:
                - Admin
            description: 'The operator''s word that the other region is dead: price its zones here.'
            operationId: Admin_TakeOver
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/TakeOverRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/TakeOverResponse'
    /v1/routes:
        get:
            tags:
                - Surge
            description: Tells a client where things live, so that it can skip a hop.
            operationId: Surge_GetRoutes
            parameters:
                - name: fresh
                  in: query
                  description: Makes sure of every product and signal whose declaration has returned. Without it they may be a moment late.
                  schema:
                    type: boolean
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Routes'
    /v1/settings:
        get:
            tags:
                - Catalog
            operationId: Catalog_GetSettings
            parameters:
                - name: dated
                  in: query
                  description: Also give now_ms.
                  schema:
                    type: boolean
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Settings'
        patch:
            tags:
                - Catalog
            description: Changes history, price-history or zone-home, and leaves the rest.
            operationId: Catalog_UpdateSettings
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/UpdateSettingsRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Settings'
    /v1/signals:
        get:
            tags:
                - Catalog
            operationId: Catalog_ListSignals
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/ListSignalsResponse'
    /v1/signals/{name}:
        put:
            tags:
                - Catalog
            description: Declares a signal, for good. A cluster may have 32. Another keep for the same name is a "conflict".
            operationId: Catalog_PutSignal
            parameters:
                - name: name
                  in: path
                  description: A letter, and then up to 31 letters, digits and underscores.
                  required: true
                  schema:
                    type: string
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/PutSignalRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Signal'
    /v1/status:
        get:
            tags:
                - Admin
            operationId: Admin_GetStatus
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/Status'
    /v1/twin:
        get:
            tags:
                - Admin
            description: Looks for a running node of the other region. Routes can't name one while either region is on empty directories.
            operationId: Admin_FindTwin
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/FindTwinResponse'
    /v1/zones:move:
        post:
            tags:
                - Admin
            description: Hands a zone from this region to the other. Once both have recorded that, the logs finish it unasked.
            operationId: Admin_MoveZone
            requestBody:
                content:
                    application/json:
                        schema:
                            $ref: '#/components/schemas/MoveZoneRequest'
                required: true
            responses:
                default:
                    $ref: '#/components/responses/Refusal'
                "200":
                    description: OK
                    content:
                        application/json:
                            schema:
                                $ref: '#/components/schemas/MoveZoneResponse'
components:
    schemas:
        AbandonReplicasRequest:
            type: object
            properties:
                nodes:
                    type: array
                    items:
                        type: string
                lost_entries:
                    type: boolean
                    description: Also go on without entries that no replica holds any more; see ShardStatus.lost_entries and ahead_alone.
                destroyed:
                    type: boolean
                    description: Abandon nothing, but say that these nodes will never run on their disks again. That ends a growing Gap.
                guard:
                    type: string
                    description: From Status. Required.
        AbandonReplicasResponse:
            type: object
            properties: {}
        AddProductRequest:
            type: object
            properties:
                name:
                    type: string
                    description: Up to 32 letters, digits and _.-
                expires_ms:
                    type: string
                    description: As in UpdateSettingsRequest.
        Batch:
            type: object
            properties:
                source:
                    type: string
                first_seq:
                    type: string
                events:
                    type: array
                    items:
                        $ref: '#/components/schemas/Event'
                packed:
                    type: string
                    description: 'In place of events: the same, as a columnar block (docs/formats/block.md).'
                    format: bytes
                reserved:
                    type: boolean
                    description: For `twinsurge send`. With no events, it reserves the page of first_seq. With some, they may be stored in a reserved page.
                numbering:
                    type: string
                    description: |-
                        With packed: a digest of the names that the sender means by the block's numbers of products and signals (docs/formats/block.md).
                         The batch is refused if the cluster has other names for those numbers.
                digest_each:
                    type: boolean
                    description: |-
                        Unless it is false, the cluster keeps a digest of each of these events, and so refuses any other event under one of their identities.
                         False saves 4 bytes of disk for each. It is for a sender that can vouch for its source, as if it has drawn that at random.
            description: The i-th event of a batch has the identity (source, first_seq + i).
        BudgetStatus:
            type: object
            properties:
                store:
                    type: string
                    description: '"identities", "windows", "disk" or "checkpoints", which are counted in bytes, or "cells".'
                used:
                    type: string
                free:
                    type: string
                largest_client:
                    type: string
                    description: A token or an address. Cells are charged only while their store is half full, or may be filling fast.
                held:
                    type: string
                allowed:
                    type: string
                    description: What that client may hold, if the others add nothing.
            description: A store that events take room in, and the client that holds the most of it, as one shard's leader judges.
        ByBatch:
            type: object
            properties:
                duplicates:
                    type: array
                    items:
                        type: integer
                        format: uint32
                    description: One for each batch of the request, in order.
        Cap:
            type: object
            properties:
                id:
                    type: string
                max:
                    type: number
                    format: double
                areas:
                    type: array
                    items:
                        type: string
                until_ms:
                    type: string
                reason:
                    type: string
                commit_ms:
                    type: string
                    description: When it was set, by whom (a token's holder, or else an address), and in which region.
                set_by:
                    type: string
                set_in:
                    type: string
                lifted_ms:
                    type: string
                    description: The same for its lifting, if it has been lifted.
                lifted_by:
                    type: string
                lifted_in:
                    type: string
                product:
                    type: string
                first_id:
                    type: string
                    description: The ID that it was set under, if another cap took that during a cut. Prices from the cut name it so.
                abridged:
                    type: boolean
                    description: Set in a long listing, if the areas are left out. Ask for the cap by its ID.
        Cell:
            type: object
            properties:
                cell:
                    type: string
                window_end_ms:
                    type: string
                watermark_ms:
                    type: string
                watermarks:
                    $ref: '#/components/schemas/Watermarks'
                partial:
                    type: boolean
                    description: True when watermark_ms is 2 s old or more.
                windows:
                    type: array
                    items:
                        $ref: '#/components/schemas/Window'
                totals:
                    $ref: '#/components/schemas/Counts'
                shards:
                    $ref: '#/components/schemas/Shards'
                free_drivers:
                    type: string
                    description: |-
                        The drivers whose latest ping in this cell before window_end_ms says available, and is within --ping-life
                         of it. Of two at one time, busy wins. It is left out if the cluster has no --ping-life.
                product:
                    type: string
                    description: Empty for the default product.
                lives:
                    allOf:
                        - $ref: '#/components/schemas/Lives'
                    description: The lives that the watermarks are of.
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: The gaps that may bear on a window that can be read, or whose events can still be sent again. Status lists older ones too.
                signal_totals:
                    type: object
                    additionalProperties:
                        $ref: '#/components/schemas/SignalTotals'
                    description: By name, for each signal that the cell has seen.
        Counts:
            type: object
            properties:
                driver_available:
                    type: string
                driver_busy:
                    type: string
                ride_request:
                    type: string
                trip_completed:
                    type: string
                fare_cents:
                    type: string
        Event:
            type: object
            properties:
                time_ms:
                    type: string
                    description: When it happened, in Unix milliseconds.
                cell:
                    type: string
                    description: An H3 index in hex, of the cluster's resolution. Or give lat and lng.
                kind:
                    enum:
                        - KIND_UNSPECIFIED
                        - DRIVER_AVAILABLE
                        - DRIVER_BUSY
                        - RIDE_REQUEST
                        - TRIP_COMPLETED
                    type: string
                    format: enum
                actor:
                    type: string
                    description: The driver or rider. It is declared optional only so that 0 can be told from left out.
                fare_cents:
                    type: integer
                    format: uint32
                lat:
                    type: number
                    format: double
                lng:
                    type: number
                    format: double
                product:
                    type: string
                    description: 'One of the cluster''s products. Left out, here and in a read or a watch: the default product.'
                signal:
                    type: string
                    description: 'In place of kind: one of the cluster''s signals. Its event has a value, and no fare.'
                value:
                    type: integer
                    format: sint32
            description: time_ms, actor, a place, and either a kind or a signal must be given.
        FindTwinResponse:
            type: object
            properties:
                region:
                    type: string
                url:
                    type: string
                    description: Where clients reach that node. Empty if none has answered.
        Gap:
            type: object
            properties:
                region:
                    type: string
                after_ms:
                    type: string
                through_ms:
                    type: string
                open_ended:
                    type: boolean
                    description: |-
                        The disks that were given up may have run ahead of the clocks, and nothing is left to say how far. So the gap also holds
                         every ack with a later commit_ms that you had received when you first saw this through_ms.
                may_count_twice:
                    type: boolean
                    description: |-
                        An operator has accepted counts that hold events which the logs had lost, by "region abandon --lost-entries". Those of this gap
                         that are or were sent again may count twice. That stays in the totals, so a read of cells lists such a gap for good.
                growing:
                    type: boolean
                    description: |-
                        Nodes that were abandoned or replaced may only be cut off, and still acknowledge events. So through_ms follows the watermark,
                         until they are heard again or "region abandon --destroyed" is given.
            description: |-
                Commit times that a region has given up, in "region abandon", a rebuild or a restore. What it acknowledged
                 with a commit_ms in (after_ms, through_ms] may be missing, whatever the watermarks say. Send that again.
        InitClusterRequest:
            type: object
            properties:
                cluster:
                    type: string
                    description: The name that the nodes were given in --cluster.
                expires_ms:
                    type: string
                    description: Unless zero, nothing is founded from this time on, by the clock of the same node's Status.now_ms.
        InitClusterResponse:
            type: object
            properties: {}
        LiftCapResponse:
            type: object
            properties:
                commit_ms:
                    type: string
        ListBatchesResponse:
            type: object
            properties:
                batches:
                    type: array
                    items:
                        $ref: '#/components/schemas/ListBatchesResponse_Stored'
                    description: In no order, and they may overlap. Those that are too old to be sent again are left out.
                watermarks:
                    allOf:
                        - $ref: '#/components/schemas/Watermarks'
                    description: It has each region's batches up to this commit time.
                reserved:
                    type: boolean
                    description: The page is reserved.
                twin_merged_ms:
                    type: string
                    description: The other region had merged this region's batches and reservations up to this commit time, before it took any batch that is not listed.
                twin_awaits_upgrade:
                    type: boolean
                    description: |-
                        The other region was last heard at cluster version 4 or earlier, whose connectors read some records otherwise.
                         A region of version 4 leaves it out.
                more_reserved:
                    type: array
                    items:
                        type: boolean
                    description: For each of more_pages, whether it is reserved.
        ListBatchesResponse_Stored:
            type: object
            properties:
                first_seq:
                    type: string
                count:
                    type: integer
                    format: uint32
                digest:
                    type: integer
                    description: Of the events and their seqs. Only the Go client can work it out.
                    format: fixed32
            description: 'Events that were stored together: a batch, or the part of one that was new.'
        ListCapsResponse:
            type: object
            properties:
                caps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Cap'
                    description: The oldest first.
                truncated:
                    type: boolean
                    description: Set if more are kept than a listing holds.
        ListCellsResponse:
            type: object
            properties:
                cells:
                    type: array
                    items:
                        $ref: '#/components/schemas/Cell'
                    description: In order of index.
                watermark_ms:
                    type: string
                    description: The least of all the page's cells, listed or not.
                partial:
                    type: boolean
                next:
                    type: string
                    description: Empty on the last page. A page has up to 10,000 cells, and under 4 MiB. An earlier page may have fewer cells, or none.
                window_end_ms:
                    type: string
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: As in Cell. They bear on the cells that are left out too.
        ListMultipliersResponse:
            type: object
            properties:
                publications:
                    type: array
                    items:
                        $ref: '#/components/schemas/Multiplier'
                    description: The oldest first, each with the watermark that it was published with.
                partial:
                    type: boolean
                    description: Some of the span may still be missing here.
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: Those in which publications of the span may have been lost.
        ListPoliciesResponse:
            type: object
            properties:
                policies:
                    type: array
                    items:
                        $ref: '#/components/schemas/Policy'
                truncated:
                    type: boolean
                    description: Set if more are kept than a listing holds.
        ListProductsResponse:
            type: object
            properties:
                products:
                    type: array
                    items:
                        $ref: '#/components/schemas/Product'
                    description: In the order of their numbers, without the default product.
        ListSignalsResponse:
            type: object
            properties:
                signals:
                    type: array
                    items:
                        $ref: '#/components/schemas/Signal'
                    description: In the order of their numbers.
        Lives:
            type: object
            properties:
                east:
                    type: integer
                    format: uint32
                west:
                    type: integer
                    format: uint32
            description: Names the present life of each region's logs. When a region's number changes, discard the watermarks that you have kept for it.
        MirrorUpdate:
            type: object
            properties:
                area:
                    type: array
                    items:
                        type: string
                    description: 'Only in the first update: the H3 cells that make up the area.'
                steps:
                    type: array
                    items:
                        $ref: '#/components/schemas/MirrorUpdate_Step'
                snapshot_done:
                    type: boolean
                    description: The snapshot ends with these steps.
                watermark_ms:
                    type: string
                    description: When it rises, it holds for every price given so far. It is zero until one is known.
                age_ms:
                    type: string
                    description: How old that was when it was sent, by the node's clock.
        MirrorUpdate_Step:
            type: object
            properties:
                owner_region:
                    type: string
                owner_node:
                    type: string
                range_term:
                    type: integer
                    description: The low 32 bits of their epochs.
                    format: uint32
                watermark_ms:
                    type: string
                date_ms:
                    type: string
                    description: The latest published_ms.
                rows:
                    type: string
                    description: See docs/formats/mirror.md.
                    format: bytes
                void_ms:
                    type: string
                    description: As in Multiplier.
                label:
                    type: string
            description: Publications of one owner.
        MoveZoneRequest:
            type: object
            properties:
                zone:
                    type: string
                    description: An H3 cell of resolution 3, or "east" or "west" for all zones at home there.
                request_id:
                    type: string
                    description: A random number makes a repeat wait for the same move. Left out, each call is a new move.
                given_ms:
                    type: string
                    description: Settings.now_ms when the move was decided. Unless that is zero, a later move or new home of the zone makes this a "conflict".
                expires_ms:
                    type: string
                    description: Unless zero, the move is not recorded from this time on, by the same clock.
        MoveZoneResponse:
            type: object
            properties:
                done:
                    type: boolean
                    description: 'False while the move is recorded and under way: ask again.'
        Multiplier:
            type: object
            properties:
                cell:
                    type: string
                multiplier:
                    type: number
                    format: double
                previous:
                    type: number
                    format: double
                demand:
                    type: string
                supply:
                    type: string
                epoch:
                    type: string
                version:
                    type: string
                owner_region:
                    type: string
                owner_node:
                    type: string
                published_ms:
                    type: string
                    description: When it came into force.
                watermark_ms:
                    type: string
                    description: The watermark at the latest time the value was found still right.
                partial:
                    type: boolean
                policy_version:
                    type: string
                    description: The version of the policy that it was priced by.
                cap:
                    type: string
                    description: The id of the cap that held it down, if any.
                product:
                    type: string
                    description: Empty for the default product.
                inputs:
                    type: object
                    additionalProperties:
                        type: number
                        format: double
                    description: |-
                        What else its target was worked out from, if its rule has a target or smoothing: the variables
                         that the target reads, own_target unless that failed, and with smoothing neighbours_target.
                reaffirmed_ms:
                    type: string
                    description: |-
                        Only in the history, and left out of a publication. A takeover has overruled the cell's later
                         publications, and at this time the owner put on record what it gives in their place.
                as_of_ms:
                    type: string
                    description: |-
                        A time at which it was in force, by the cluster's own clocks. Asking at_ms for this time gives the same
                         publication, whatever any clock reads, unless a takeover has overruled it. Keep it with a fare.
                snapshot_done:
                    type: boolean
                    description: |-
                        Only in a watch with a snapshot, in the message that ends the snapshot. That message has no cell.
                         Nor have those that give only watermark_ms and partial: when that watermark rises, it holds for every price given before.
                gap:
                    allOf:
                        - $ref: '#/components/schemas/Gap'
                    description: Only for an at_ms that lies in a gap. A later publication may have been in force then, and been lost.
                void_ms:
                    type: string
                    description: 'Only in a stream. From this time on, a cap that the price doesn''t obey may be due: read the cell instead.'
                unconfirmed_region:
                    type: string
                    description: Only in a stream, in a message with no cell. The stream can give no price of some cells that this region owns.
                label:
                    type: string
                    description: |-
                        That of the cell's rule or arm. In a read it is the one in force at as_of_ms, or at at_ms, even if the price has not moved
                         since an earlier one. In a stream or a list from the history it is the one that the publication was made under.
                published_label:
                    type: string
                    description: Only in a read, and only if the publication was made under another label than the one in force.
        NodeStatus:
            type: object
            properties:
                name:
                    type: string
                url:
                    type: string
                read_url:
                    type: string
                    description: Its read port, which serves only reads. Empty while the node is down.
                domain:
                    type: string
                up:
                    type: boolean
                draining:
                    type: boolean
                roles:
                    type: array
                    items:
                        type: string
                cpu_seconds:
                    type: number
                    description: User and system time of the process since it started.
                    format: double
                rss_bytes:
                    type: string
                disk_used_bytes:
                    type: string
                disk_free_bytes:
                    type: string
                low_on_inodes:
                    type: boolean
                    description: Its disk has room for too few more files. disk_free_bytes is then cut to the amount at which events are refused.
                disk_suspect:
                    type: boolean
                    description: It has found damage on its disk, and has yet to read all its logs, digests and checkpoints again.
                wan_sent_bytes:
                    type: string
                    description: Totals since it started.
                messages:
                    type: string
                cores:
                    type: integer
                    format: uint32
                sampled_ms:
                    type: string
                    description: When the node took these figures.
                machine_busy:
                    type: number
                    description: The share of its machine's time that was not idle lately, whoever used it.
                    format: double
                speed_percent:
                    type: integer
                    description: |-
                        Zero, unless its machine was found slow under load. Then this is its speed, where
                         100 is the region's usual, and it is given that much less work.
                    format: uint32
                max_version:
                    type: integer
                    description: 'The highest cluster version that it would accept: its program''s, or its --hold-version.'
                    format: uint32
                refused_clients:
                    type: array
                    items:
                        $ref: '#/components/schemas/RefusedClient'
                    description: The clients that it has refused as overloaded in the last five minutes, the most refused first.
                disk_stalled_ms:
                    type: string
                    description: How long a write to its disk has hung, now or just before. Zero unless that is over 10 s, or no sync has ended for 2 s.
                slow_sync_ms:
                    type: string
                    description: The quickest of its latest disk syncs, if for 2 s or more each has taken half a second. Otherwise zero.
                run_delay_ms:
                    type: string
                    description: How long its last 20 timers waited to run, on average. No single wait counts for more than half a second.
                slow:
                    type: string
                    description: |-
                        Unless empty, it leads, prices and feeds only where no other node can. "stalls", "disk", "lags" or
                         "unreachable" says what is wrong now, and "probation" that it was lately slow.
                streams:
                    type: integer
                    description: The streams of multipliers that it serves.
                    format: uint32
                unread_credentials:
                    type: string
                    description: Why some of its --certs directory is not taken up, if so.
                set_aside:
                    type: array
                    items:
                        $ref: '#/components/schemas/SetAsideLog'
                    description: As in ShardStatus, for the logs of which it no longer has a replica.
        Policy:
            type: object
            properties:
                version:
                    type: string
                    description: Zero until a policy has been put. A later one has a higher version, and no two share one.
                rules:
                    type: array
                    items:
                        $ref: '#/components/schemas/Rule'
                    description: The first that matches a cell prices it.
                commit_ms:
                    type: string
                    description: If it may smooth cells that were not smoothed, this and the answer to its put come 1.5 s after it was stored.
                set_by:
                    type: string
                set_in:
                    type: string
                replaces:
                    type: array
                    items:
                        type: string
                    description: The version that was in force in that region, and any that had lost to it unseen.
                request_id:
                    type: string
                abridged:
                    type: boolean
                    description: Set in a long listing, if the rules are left out. Ask for the policy by its version.
                reason:
                    type: string
        Problem:
            type: object
            properties:
                what:
                    type: string
                next_step:
                    type: string
        Product:
            type: object
            properties:
                name:
                    type: string
                number:
                    type: integer
                    description: What stands for it in a packed block.
                    format: uint32
                commit_ms:
                    type: string
                    description: As in a signal. They are empty for a product of --products.
                set_by:
                    type: string
                set_in:
                    type: string
        PutPolicyRequest:
            type: object
            properties:
                if_version:
                    type: string
                    description: Unless left out, the call is refused with "conflict" if this region knows another version.
                rules:
                    type: array
                    items:
                        $ref: '#/components/schemas/Rule'
                request_id:
                    type: string
                    description: A random number makes the call safe to repeat. Left out, the node draws one.
                expires_ms:
                    type: string
                    description: Unless zero, the policy is not stored from this time on, by the clock of Settings.now_ms.
                reason:
                    type: string
                    description: Why, in up to 1,000 bytes. It is kept with the policy.
        PutSignalRequest:
            type: object
            properties:
                name:
                    type: string
                    description: A letter, and then up to 31 letters, digits and underscores.
                keep:
                    type: array
                    items:
                        type: string
                    description: Any of count, sum, distinct (actors) and last (the value of the latest event; of two at one time, the higher).
                expires_ms:
                    type: string
                    description: As in UpdateSettingsRequest.
        RangeCopy:
            type: object
            properties:
                range:
                    type: integer
                    format: uint32
                node:
                    type: string
                state:
                    type: string
                    description: |-
                        "fetching", "loading", "catching_up", "serving", "passive", "keeping" or "leaving".
                         A passive standby follows the publisher's checkpoints, and answers no reads until it takes over.
                publisher_term:
                    type: string
                    description: Non-zero while this node holds the range's lease.
                watermarks:
                    $ref: '#/components/schemas/Watermarks'
                events_per_s:
                    type: number
                    format: double
                memory_bytes:
                    type: string
                checkpoint_ms:
                    type: string
                    description: When the last checkpoint was verified on this disk; zero if there is none.
                checkpoint_bytes:
                    type: string
                    description: The size of the whole checkpoint, and of what the last one added.
                checkpoint_written_bytes:
                    type: string
                checkpoint_lost:
                    type: boolean
                    description: This replica has asked the other nodes, and none has a checkpoint that the logs go on from.
                strayed_ms:
                    type: string
                    description: Unless zero, this copy had read entries that a log has lost. It refuses its counts until the regions are found equal after this time.
                on_standby:
                    type: boolean
                    description: It serves, and has not held the lease in the last 2 s, which is longer than a handover takes to show in the reports.
                history_bytes:
                    type: string
                    description: 'If it serves: the size of its history of prices, and the time before which that has expired, or zero.'
                history_expired_ms:
                    type: string
                reads:
                    type: string
                    description: The windows and multipliers that this copy has answered since it was loaded.
            description: One node's copy of a range.
        RangeStatus:
            type: object
            properties:
                range:
                    type: integer
                    format: uint32
                copies:
                    type: array
                    items:
                        $ref: '#/components/schemas/RangeCopy'
        ReadAreaResponse:
            type: object
            properties:
                multipliers:
                    type: array
                    items:
                        $ref: '#/components/schemas/Multiplier'
                    description: The highest first. Pages divide the cells by their indexes, so that none is missed or repeated while prices move.
                refused:
                    type: array
                    items:
                        $ref: '#/components/schemas/Refused'
                    description: The zones of which cells may be missing. Past 1,000 zones, their parents of resolution 0 stand for them.
                watermark_ms:
                    type: string
                    description: The least of all the area's cells, listed or not. It is zero if anything is refused.
                partial:
                    type: boolean
                next:
                    type: string
                    description: Empty on the last page. A page has up to 10,000 cells, and under 4 MiB.
        ReadCellsRequest:
            type: object
            properties:
                cells:
                    type: array
                    items:
                        type: string
                window_end_ms:
                    type: string
                min_watermark_ms:
                    type: string
                product:
                    type: string
                products:
                    type: array
                    items:
                        type: string
                    description: 'In place of product: one for each cell.'
        ReadCellsResponse:
            type: object
            properties:
                cells:
                    type: array
                    items:
                        $ref: '#/components/schemas/Cell'
        ReadMultipliersRequest:
            type: object
            properties:
                cells:
                    type: array
                    items:
                        type: string
                patience_ms:
                    type: integer
                    description: |-
                        Refuses the cells that aren't had by then, so that one whose owner is
                         changing doesn't hold up the rest. Left out: about 3 s.
                    format: uint32
                unforwarded:
                    type: boolean
                    description: Refuses the cells that this node can't answer by itself.
                product:
                    type: string
                products:
                    type: array
                    items:
                        type: string
                    description: 'In place of product: one for each cell.'
        ReadMultipliersResponse:
            type: object
            properties:
                multipliers:
                    type: array
                    items:
                        $ref: '#/components/schemas/Multiplier'
                refused:
                    type: array
                    items:
                        $ref: '#/components/schemas/Refused'
        RebuildTwinRequest:
            type: object
            properties:
                after_term:
                    type: integer
                    description: 'For a restore: a term that the epochs must pass, if an earlier restore went by clocks that were ahead. See ShardStatus.top_term.'
                    format: uint32
                guard:
                    type: string
                    description: From Status. Required.
                now_ms:
                    type: string
                    description: The caller's own clock, read after the guard. Unless it is zero, a restore is refused if the nodes' clocks are over 2 s from this.
        RebuildTwinResponse:
            type: object
            properties: {}
        Refused:
            type: object
            properties:
                cell:
                    type: string
                reason:
                    type: string
                owner_region:
                    type: string
                product:
                    type: string
                zones:
                    type: string
                    description: 'If the cell stands for some of its zones: 512 bits, the lowest first. A zone''s three H3 digits, as nine bits, number its bit.'
                    format: bytes
        RefusedClient:
            type: object
            properties:
                client:
                    type: string
                    description: '"token ID (HOLDER)", or "address IP" in a cluster without tokens.'
                resource:
                    type: string
                    description: What ran out.
                refusals:
                    type: string
                last_ms:
                    type: string
            description: A client that has used up its share of something.
        RemoveNodeRequest:
            type: object
            properties:
                name:
                    type: string
                plan_version:
                    type: string
                    description: From Status. Unless it is zero, no node that has joined since is removed.
                expires_ms:
                    type: string
                    description: Unless zero, nothing is removed from this time on, by the clock of the region's planner.
        RemoveNodeResponse:
            type: object
            properties: {}
        ResumePricingRequest:
            type: object
            properties:
                latest_disks:
                    type: boolean
                    description: |-
                        Also the word that the region restarted on its latest disks, so that scans and its own watermark need not wait for the twin.
                         It holds until the whole region restarts again. A log that has reason to think otherwise refuses it.
                guard:
                    type: string
                    description: From Status. Required.
                witness_stopped:
                    type: boolean
                    description: Also the word that the cluster's witness is stopped or dead. Without it, a region that has a witness gives no price until that or the twin supports it.
                now_ms:
                    type: string
                    description: The caller's own clock, read after the guard. Unless it is zero, a dormant log opens only once its time has reached this, and refuses if it is over 2 s behind.
        ResumePricingResponse:
            type: object
            properties: {}
        Routes:
            type: object
            properties:
                regions:
                    type: array
                    items:
                        $ref: '#/components/schemas/Routes_Region'
                    description: The answering node's region comes first.
                resolution:
                    type: integer
                    description: The H3 resolution of the cluster's cells.
                    format: uint32
                products:
                    type: array
                    items:
                        type: string
                    description: Its products, besides the default one. In a packed block they are numbered from 1 in this order.
                cluster:
                    type: string
                    description: The cluster's name, as status gives it.
                signals:
                    type: array
                    items:
                        $ref: '#/components/schemas/Signal'
                    description: Its signals, with only their names, numbers and what they keep.
                range_resolution:
                    type: integer
                    description: Cells with the same parent of this resolution are in one range. It is 0 if each cell is hashed by itself.
                    format: uint32
                max_age_seconds:
                    type: integer
                    description: The cluster refuses events that are older than this, or further ahead.
                    format: uint32
                max_ahead_seconds:
                    type: integer
                    format: uint32
            description: 'Routes are hints: a request sent to the wrong node is forwarded.'
        Routes_Choice:
            type: object
            properties:
                nodes:
                    type: array
                    items:
                        type: integer
                        format: uint32
            description: Indexes into the region's nodes, best first.
        Routes_Node:
            type: object
            properties:
                name:
                    type: string
                url:
                    type: string
                down:
                    type: boolean
        Routes_Region:
            type: object
            properties:
                name:
                    type: string
                version:
                    type: string
                nodes:
                    type: array
                    items:
                        $ref: '#/components/schemas/Routes_Node'
                shards:
                    type: array
                    items:
                        $ref: '#/components/schemas/Routes_Choice'
                ranges:
                    type: array
                    items:
                        $ref: '#/components/schemas/Routes_Choice'
                added_shards:
                    type: array
                    items:
                        $ref: '#/components/schemas/Routes_Choice'
                    description: The logs that were added after the founding, and take events. They are numbered on from shards.
                spread_tag:
                    type: string
                    description: A source with this in its name is spread over the added logs too. Empty if there are none.
        Rule:
            type: object
            properties:
                areas:
                    type: array
                    items:
                        type: string
                    description: As in a cap.
                max:
                    type: number
                    description: The highest multiplier, and the most that it moves in a second, in whole hundredths.
                    format: double
                step:
                    type: number
                    format: double
                weights:
                    type: array
                    items:
                        type: integer
                        format: uint32
                    description: Of the distinct counts of the 60, 300 and 900 s windows.
                cushion:
                    type: integer
                    description: Added to demand and to supply.
                    format: uint32
                target:
                    type: string
                    description: |-
                        A CEL expression that gives the target as a double, in place of weights and cushion. It may read
                         riders_N, drivers_N, requests_N and trips_N, where N is 60, 300 or 900, and free_drivers if the cluster has a --ping-life.
                         Of a signal such as eta it may read what that keeps: eta_count_N, eta_sum_N, eta_mean_N, eta_distinct_N and eta_last_N.
                deadband:
                    type: number
                    description: How far a target must be from the multiplier to move it, in whole hundredths. A target of 1.0 always does.
                    format: double
                product:
                    type: string
                    description: As in a cap.
                smoothing:
                    type: number
                    description: 'From 0 to 1: the weight that the mean of the neighbouring cells'' own targets has in a cell''s target.'
                    format: double
                tick:
                    type: number
                    description: 'From 0.01 to 1.0: a target is rounded down to 1.0 plus a whole number of these. Left out: 0.1.'
                    format: double
                min:
                    type: number
                    description: |-
                        A floor for every cell of the areas, also one that has had no event. It is reached by steps, and a cap beats it.
                         It needs areas, and those of all a policy's floors may hold 100,000 cells.
                    format: double
                from_ms:
                    type: string
                    description: The rule matches only from from_ms, and before until_ms. That must change no cell's smoothing.
                until_ms:
                    type: string
                label:
                    type: string
                    description: Up to 64 bytes of text, which the rule's multipliers carry.
                switchback:
                    $ref: '#/components/schemas/Switchback'
            description: What a rule leaves out is the cluster's default, which its --price- flags gave.
        ScanHistoryResponse:
            type: object
            properties:
                records:
                    type: array
                    items:
                        $ref: '#/components/schemas/ScanHistoryResponse_Record'
                    description: Each region's come in the order of their commits, but for any that joined the history behind the cursor.
                cursor:
                    type: string
                more:
                    type: boolean
                    description: 'If false, it has reached the present: ask again later for what is published from now on.'
                skipped:
                    type: boolean
                    description: Some that followed the request's cursor have expired.
                watermark_ms:
                    type: string
                    description: All that either region committed up to this time is in the range's history here.
                from_ms:
                    type: string
                    description: Nothing has expired since this time.
                final_ms:
                    type: string
                    description: And so is all that came into force up to this time, since a publication is dated before its commit.
                lives:
                    allOf:
                        - $ref: '#/components/schemas/Lives'
                    description: The lives that watermark_ms is of.
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: Publications that were committed in these may be missing.
        ScanHistoryResponse_Record:
            type: object
            properties:
                multiplier:
                    $ref: '#/components/schemas/Multiplier'
                commit_ms:
                    type: string
                    description: In the log of its owner's region.
                restated:
                    type: boolean
                    description: It is an earlier publication, which a zone's new owner took up under its own epoch at commit_ms.
        ScanRangeResponse:
            type: object
            properties:
                rows:
                    type: array
                    items:
                        $ref: '#/components/schemas/ScanRangeResponse_Row'
                    description: In order of cell. Empty at the end.
                watermarks:
                    $ref: '#/components/schemas/Watermarks'
                read_through_ms:
                    type: string
                    description: How far the range has read both regions' logs. It is past the watermarks only if a log may have lost entries.
        ScanRangeResponse_Row:
            type: object
            properties:
                cell:
                    type: string
                    description: With its product, as in a packed block. In a signal's row, the signal's number is added to the top byte.
                shards:
                    $ref: '#/components/schemas/Shards'
                signal:
                    allOf:
                        - $ref: '#/components/schemas/SignalTotals'
                    description: In a signal's row, in place of shards.
        SendRequest:
            type: object
            properties:
                batches:
                    type: array
                    items:
                        $ref: '#/components/schemas/Batch'
        SendResponse:
            type: object
            properties:
                commit_ms:
                    type: string
                    description: A read whose watermark for this region has reached commit_ms holds these events.
                accepted:
                    type: string
                duplicates:
                    type: string
                by_batch:
                    allOf:
                        - $ref: '#/components/schemas/ByBatch'
                    description: Given only if there are duplicates, and the request has several batches.
        SetAsideLog:
            type: object
            properties:
                node:
                    type: string
                files:
                    type: string
                    description: A pattern of paths on that node. Empty while the files are being set aside.
                sending:
                    type: boolean
                    description: Their events are still being handed to the running logs.
                events_left_out:
                    type: string
                    description: At most so many of their events don't count, as the running logs could not take them.
                damaged:
                    type: boolean
                    description: Some of the files can't be read.
                outdated:
                    type: boolean
                    description: They are from before a rebuild or a restore, and so are taken only by TakeBack.
            description: The files of a log that a replica has given up.
        SetCapRequest:
            type: object
            properties:
                max:
                    type: number
                    description: In whole hundredths. 1.0 turns surge off.
                    format: double
                areas:
                    type: array
                    items:
                        type: string
                    description: H3 cells of the cluster's resolution or a coarser one. None means everywhere.
                until_ms:
                    type: string
                    description: Left out, it holds until it is lifted.
                reason:
                    type: string
                id:
                    type: string
                    description: 16 hex digits, drawn at random, make the call safe to repeat. Left out, the node draws them.
                product:
                    type: string
                    description: One of the cluster's products, or "default". Left out, it covers all.
        Settings:
            type: object
            properties:
                version:
                    type: string
                    description: Counts the changes, those of signals and products included.
                settings:
                    type: object
                    additionalProperties:
                        type: string
                    description: Every setting, by the name of its flag.
                commit_ms:
                    type: string
                    description: Of the last change, as in a signal.
                set_by:
                    type: string
                set_in:
                    type: string
                now_ms:
                    type: string
                    description: The time by the log that keeps the settings, if it was asked for.
        ShardStatus:
            type: object
            properties:
                shard:
                    type: integer
                    format: uint32
                node:
                    type: string
                role:
                    type: string
                    description: '"leader", "follower", "joining" (catching up, with no vote) or "retired".'
                leader:
                    type: string
                voters:
                    type: array
                    items:
                        type: string
                learners:
                    type: array
                    items:
                        type: string
                waiting_for:
                    type: array
                    items:
                        type: string
                    description: Nodes that must return before the log can go on.
                closed_ms:
                    type: string
                twin_closed_ms:
                    type: string
                trimmed_ms:
                    type: string
                log_bytes:
                    type: string
                backlog_bytes:
                    type: string
                drain_left_ms:
                    type: string
                    description: As in Status, from the leader only.
                dedupe_bytes:
                    type: string
                identity_clashes:
                    type: string
                last_clash:
                    type: string
                    description: The latest clash, in words.
                pairing:
                    type: string
                    description: '"pairing", "paired", "refused" or "stranded" (this region needs a rebuild), "rebuilding", "twin_lost", "both_empty" or "after_backup" (a restore took the log back).'
                superseded:
                    type: boolean
                    description: The log is refused as it is from before a rebuild. It gives the other region what it holds, and must then start over. From the leader only.
                rebuild_awaits:
                    type: string
                    description: In words, if a rebuild that has been ordered can't give the other region the prices that it has lost. From the leader only.
                unconfirmed:
                    type: boolean
                    description: The log has restarted or been overridden, and the other region has yet to say whether it lost anything. Scans of the history wait for that.
                pricing_muted:
                    type: boolean
                    description: The region was wholly down, and has not heard from its twin since.
                epoch_wait_ms:
                    type: string
                    description: For how much longer no price is given, because the epochs have risen faster than the clock. Old disks or a restore must be able to pass them.
                went_back:
                    type: boolean
                    description: The log is refused though it was never overridden, as on an old copy of the disks. From the leader only.
                refusing:
                    type: string
                    description: Why events are being refused, if they are.
                events_accepted:
                    type: string
                    description: Events that this replica has applied since it started, by origin.
                events_merged:
                    type: string
                no_room_to_merge:
                    type: boolean
                    description: The leader's disk has no room for the other region's events, which wait there.
                twin_given_up:
                    type: boolean
                    description: The log keeps nothing for the other region, after `region give-up`.
                lost_entries:
                    type: boolean
                    description: Every replica has answered, and none holds some entries that are known to have been committed.
                ahead_alone:
                    type: string
                    description: A node with the best log, which is trimmed past every known checkpoint of some range. The log waits.
                damaged_on:
                    type: array
                    items:
                        type: string
                    description: Nodes that found the log damaged on their disks, and have yet to mend it.
                set_aside:
                    type: array
                    items:
                        $ref: '#/components/schemas/SetAsideLog'
                    description: Logs that replicas have set aside, and that may have the only copy of some events.
                scrub_age_ms:
                    type: string
                    description: How long ago the replica began its last finished pass over its files.
                lacking_digest_bytes:
                    type: string
                    description: Digests of events that the replica has yet to fetch from another. In a region's status, the most that any replica lacks.
                earlier_history_on:
                    type: array
                    items:
                        type: string
                    description: |-
                        Nodes that hold two histories of this log, of which neither gives way: the one that was founded
                         or overridden earlier, and the later one. One side is on the wrong disks.
                later_history_on:
                    type: array
                    items:
                        type: string
                compared_ms:
                    type: string
                    description: As in Status, for the ranges whose leases this shard keeps.
                differing_ranges:
                    type: array
                    items:
                        type: integer
                        format: uint32
                overridden_ms:
                    type: string
                    description: When this log, or its twin, last went on without some replicas; zero if it has been rebuilt since.
                twin_overridden_ms:
                    type: string
                policy_version:
                    type: string
                    description: Shard 0 keeps the policy and the caps.
                caps_in_force:
                    type: integer
                    format: uint32
                policy_conflict:
                    type: string
                    description: In words, if the policy has overruled one that was put at the same time in the other region.
                forgetful:
                    type: array
                    items:
                        type: string
                    description: The regions whose log has lost events that it accepted, and that the other holds.
                lacking_prices:
                    type: array
                    items:
                        type: string
                    description: The regions whose log has lost no such events, but prices that it published, and that the other holds.
                differing_origins:
                    type: array
                    items:
                        type: string
                    description: The regions whose own events are counted differently by the two.
                strayed_regions:
                    type: array
                    items:
                        type: string
                    description: The regions in which a range that differs had read entries that a log has since lost.
                witness:
                    type: string
                    description: |-
                        Empty without a witness. Else "ready" (a dead region would be taken over), "waiting" (to hear both regions),
                         "one_sided" (the other region has not been told of it) or "unreachable".
                unsupported:
                    type: boolean
                    description: Nothing is published, as neither the twin nor the witness answers, and the twin may have taken over.
                borrowed_zones:
                    type: boolean
                    description: The log has taken over the other region's zones, and will hand them back by itself.
                budgets:
                    type: array
                    items:
                        $ref: '#/components/schemas/BudgetStatus'
                    description: From the leader only.
                clocks_ahead_ms:
                    type: string
                    description: How far this region's clocks are past the other's. The log goes by the other's. Zero up to 3 s, as are the next two.
                time_ahead_ms:
                    type: string
                    description: How far the log's commit time is past the time of day. It serves nothing until then.
                twin_ahead_ms:
                    type: string
                    description: How far the other region's log is past this one. Its entries wait until then. From the leader only.
                events_ahead:
                    type: boolean
                    description: The log is ahead, and holds events that the other region is not known to have. From the leader only.
                leap_unconfirmed:
                    type: boolean
                    description: The clocks are clocks_ahead_ms past the log, in a leap that nothing has confirmed yet.
                top_term:
                    type: integer
                    description: 'The highest term of any zone that the log knows of: the upper 32 bits of an epoch.'
                    format: uint32
                detour_to:
                    type: string
                    description: The other region's leader, if this one can reach it only by way of other replicas. From the leader only.
                events_left_out:
                    type: string
                    description: At most so many acknowledged events are in this log alone, and too old for the other region to take. The log's files are set aside.
                life:
                    type: string
                    description: The log's present life, in hex. A new life begins whenever the replicas can't prove that they continue the last.
                dormant:
                    type: string
                    description: |-
                        Unless empty, the log acknowledges nothing and gives no prices, and this is what it waits for. From the leader only, as are the next two.
                         "refused": a rebuild, or its latest disks. "settling": dormant_left_ms. "voters": a second voter. "twin": word from the other region.
                         "twin_refused": a rebuild of the other region. "admission": the other region's answer. "clock": its clocks to pass the other region's time.
                dormant_left_ms:
                    type: string
                resumable:
                    type: boolean
                    description: The log is dormant, and "twinsurge region resume" would open it.
                resume_awaits:
                    type: array
                    items:
                        type: string
                    description: The log is dormant, and "twinsurge region resume" is refused until these voters are back or replaced.
                resumed:
                    type: boolean
                    description: The log serves on an operator's word, and the other region has yet to admit it.
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: As in Status, for this log and its twin.
                unheard:
                    type: array
                    items:
                        type: string
                    description: The nodes that don't answer at the addresses that they had before an abandon, a rebuild or a restore, for which this log's gap is growing.
                leap_in_doubt_ms:
                    type: string
                    description: The log's time has leapt by so much, as after an outage of both regions, and multipliers are partial until events bear the new time.
                twin_refused:
                    type: boolean
                    description: The other region's log is refused, so neither ships to the other. From the leader only.
                added:
                    type: boolean
                    description: The log was added to a running cluster, so it keeps no leases or prices, and compares no ranges.
                adding:
                    type: boolean
                    description: It takes no events yet.
                wanted_shards:
                    type: integer
                    description: How many logs the region should have, as far as this replica knows. Zero until that is more than it was founded with.
                    format: uint32
                counted_shards:
                    type: integer
                    description: How many logs the ranges read. From the leader of log 0 only, while that is paired.
                    format: uint32
                only_strayed:
                    type: boolean
                    description: Every copy of some range, in both regions, has read entries that a log has lost. It gives no counts until those are abandoned.
                refilled:
                    type: boolean
                    description: The log began as a copy of its twin, in a rebuild.
                clock_ms:
                    type: string
                    description: The replica's time of day when it reported this.
                leaderless_since_ms:
                    type: string
                    description: Since when the replica has known no leader, or zero if it knows one.
                unfinished_move:
                    type: string
                    description: In words, the first move of a zone that this log and its twin have left unfinished for over 5 s.
                keeps_twin_zones:
                    type: boolean
                    description: By an operator's order, the log has the zones that are at home in the other region. From the leader only.
                zones_away:
                    type: array
                    items:
                        $ref: '#/components/schemas/ZoneAway'
                    description: The first 100. From the leader only.
            description: One replica's view of a log shard.
        Shards:
            type: object
            properties:
                east:
                    $ref: '#/components/schemas/Counts'
                west:
                    $ref: '#/components/schemas/Counts'
                both:
                    $ref: '#/components/schemas/Counts'
            description: 'Totals by the region that first took each event in: totals = east + west - both.'
        Signal:
            type: object
            properties:
                name:
                    type: string
                keep:
                    type: array
                    items:
                        type: string
                number:
                    type: integer
                    description: What stands for it in a packed block.
                    format: uint32
                commit_ms:
                    type: string
                    description: When it was declared, by whom (a token's holder, or else an address), and in which region.
                set_by:
                    type: string
                set_in:
                    type: string
        SignalTotals:
            type: object
            properties:
                totals:
                    $ref: '#/components/schemas/SignalTotals_Part'
                east:
                    $ref: '#/components/schemas/SignalTotals_Part'
                west:
                    $ref: '#/components/schemas/SignalTotals_Part'
                both:
                    $ref: '#/components/schemas/SignalTotals_Part'
            description: A signal's events of all time, whatever it keeps, split as in Shards.
        SignalTotals_Part:
            type: object
            properties:
                count:
                    type: string
                sum:
                    type: string
        SignalWindow:
            type: object
            properties:
                count:
                    type: string
                sum:
                    type: string
                distinct:
                    type: string
                    description: Of actors.
                last:
                    type: integer
                    description: The value of the window's latest event; of two at one time, the higher. An empty window gives 0.
                    format: sint32
            description: Each is given only if the signal keeps it.
        StartOverRequest:
            type: object
            properties:
                guard:
                    type: string
                    description: From Status. Required.
        StartOverResponse:
            type: object
            properties: {}
        Status:
            type: object
            properties:
                region:
                    type: string
                node:
                    type: string
                    description: The node that answered.
                now_ms:
                    type: string
                verdict:
                    type: string
                    description: '"healthy", "degraded" or "unavailable".'
                problems:
                    type: array
                    items:
                        $ref: '#/components/schemas/Problem'
                nodes:
                    type: array
                    items:
                        $ref: '#/components/schemas/NodeStatus'
                shards:
                    type: array
                    items:
                        $ref: '#/components/schemas/ShardStatus'
                    description: Each shard as its leader sees it, or failing that its most advanced replica.
                ranges:
                    type: array
                    items:
                        $ref: '#/components/schemas/RangeStatus'
                watermarks:
                    $ref: '#/components/schemas/Watermarks'
                lag_ms:
                    type: string
                    description: The age of the oldest watermark.
                partial:
                    type: boolean
                backlog_bytes:
                    type: string
                    description: What the other region has yet to take from this one.
                drain_left_ms:
                    type: string
                    description: About how long this region needs to catch up with the other; zero unless a backlog is draining.
                identity_clashes:
                    type: string
                moves:
                    type: array
                    items:
                        type: string
                    description: Moves in progress, in words.
                settled:
                    type: boolean
                    description: True when no move is in progress or due.
                plan_version:
                    type: string
                settings:
                    type: object
                    additionalProperties:
                        type: string
                    description: The settings that were fixed when the cluster was made, by the names of their flags.
                cluster_version:
                    type: integer
                    description: The newest version of the stored formats that may be written. It rises once every node of both regions reads the next.
                    format: uint32
                cluster:
                    type: string
                    description: The name by which the nodes tell their cluster from others, as in --cluster.
                compared_ms:
                    type: string
                    description: The regions' totals have been compared over the events committed before this time.
                differing_ranges:
                    type: array
                    items:
                        type: integer
                        format: uint32
                    description: The ranges in which they were not equal.
                needs_rebuild:
                    type: boolean
                    description: '"twinsurge region rebuild" would refill this region from the other.'
                dormant:
                    type: boolean
                    description: Some log acknowledges nothing, as it can't prove that it continues its own history. ShardStatus.dormant says what each waits for.
                policy_version:
                    type: string
                caps_in_force:
                    type: integer
                    format: uint32
                witness:
                    type: string
                    description: As in ShardStatus, for the shard that fares worst.
                history_from_ms:
                    type: string
                    description: Every cell's publications can be read from this time on.
                gaps:
                    type: array
                    items:
                        $ref: '#/components/schemas/Gap'
                    description: All the commit times that either region has given up.
                guard:
                    type: string
                    description: The state of the logs, for an order that is given on the strength of this status. It is good for 30 s.
                stopped_feeds:
                    type: array
                    items:
                        $ref: '#/components/schemas/StoppedFeed'
                only_feeds_stopped:
                    type: boolean
                    description: The region would be healthy but for those. They need nothing of its nodes, and may have been meant to stop.
                zones_away:
                    type: array
                    items:
                        $ref: '#/components/schemas/ZoneAway'
                    description: As in ShardStatus, for all the shards.
        StoppedFeed:
            type: object
            properties:
                kind:
                    type: string
                since_ms:
                    type: string
                    description: About when it fell.
                events_per_s:
                    type: number
                    format: double
                usual_per_s:
                    type: number
                    format: double
            description: A kind of event, or a signal, that has stopped or fallen sharply while others go on.
        Switchback:
            type: object
            properties:
                every_ms:
                    type: string
                    description: At least 1,000.
                seed:
                    type: string
                arms:
                    type: array
                    items:
                        $ref: '#/components/schemas/Switchback_Arm'
                    description: At most 32.
            description: |-
                Switchback gives its rule one of its arms in each slot of time. Slot N begins at N times every_ms in Unix time.
                 Its arm is the first 8 bytes of the SHA-256 of the text "SEED:N", as a big-endian number, modulo the number of arms.
        Switchback_Arm:
            type: object
            properties:
                label:
                    type: string
                    description: It is needed. Arms may share one.
                max:
                    type: number
                    format: double
                step:
                    type: number
                    format: double
                weights:
                    type: array
                    items:
                        type: integer
                        format: uint32
                cushion:
                    type: integer
                    format: uint32
                target:
                    type: string
                    description: An empty one goes back to weights and cushion.
                deadband:
                    type: number
                    format: double
                smoothing:
                    type: number
                    description: It may only repeat the rule's.
                    format: double
                tick:
                    type: number
                    format: double
                min:
                    type: number
                    format: double
            description: What an arm gives takes the place of its rule's field.
        TakeBackRequest:
            type: object
            properties:
                node:
                    type: string
                request_id:
                    type: string
                    description: A random number, the same in each try. Without it, a try may send files again that were not wholly taken.
                guard:
                    type: string
                    description: From Status. Required.
        TakeBackResponse:
            type: object
            properties:
                done:
                    type: boolean
                    description: If not, the node goes on sending, and the call is to be repeated.
                untaken:
                    type: integer
                    description: How many of its logs were not wholly taken. Status names them.
                    format: uint32
        TakeOverRequest:
            type: object
            properties:
                after_term:
                    type: integer
                    description: |-
                        The term that the last takeover returned, or zero if there has been none.
                         A region that has been down since it last heard the other refuses a takeover without it.
                    format: uint32
                guard:
                    type: string
                    description: From Status. Required.
                witness_stopped:
                    type: boolean
                    description: Also the word that the cluster's witness is stopped or dead. Without it, a region that has a witness only keeps the zones that the witness has given it.
                now_ms:
                    type: string
                    description: The caller's own clock, read after the guard. Unless it is zero, a dormant log opens only once its time has reached this, and refuses if it is over 2 s behind.
                give_up:
                    type: boolean
                    description: Also stop keeping the logs for the other region, which frees their disk. It must then be rebuilt. Refused while it is heard.
        TakeOverResponse:
            type: object
            properties:
                term:
                    type: integer
                    description: 'The highest term under which the region now prices: the upper 32 bits of an epoch.'
                    format: uint32
        UpdateSettingsRequest:
            type: object
            properties:
                settings:
                    type: object
                    additionalProperties:
                        type: string
                    description: 'As the flags would give them: {"price-history": "72h", "zone-home": "832a10fffffffff=west"}. Zones that aren''t named keep their homes.'
                request_id:
                    type: string
                    description: A random number keeps a late copy of this call from undoing a later change. Left out, the node draws one.
                if_version:
                    type: string
                    description: The version that the caller has read. It is a "conflict" if one of these settings has been changed since. Shortening a history needs it.
                expires_ms:
                    type: string
                    description: Unless zero, the change is not begun from this time on, by the clock of Settings.now_ms.
        Watermarks:
            type: object
            properties:
                east:
                    type: string
                west:
                    type: string
        Window:
            type: object
            properties:
                seconds:
                    type: integer
                    format: uint32
                counts:
                    $ref: '#/components/schemas/Counts'
                drivers:
                    type: string
                riders:
                    type: string
                signals:
                    type: object
                    additionalProperties:
                        $ref: '#/components/schemas/SignalWindow'
                    description: Every signal that is declared, by name.
            description: A window covers [window_end_ms - 1000 * seconds, window_end_ms) in event time.
        ZoneAway:
            type: object
            properties:
                zone:
                    type: string
                    description: An H3 cell, or "east" or "west" for all zones at home there.
                home:
                    type: string
            description: A zone that the other region than its home prices, after a move or a takeover.
    responses:
        Refusal:
            description: A refusal. After 429, or 503 with the reason unavailable, send the same request again.
            headers:
                Twinsurge-Reason:
                    schema:
                        type: string
                Retry-After:
                    description: With 429. In seconds.
                    schema:
                        type: integer
            content:
                application/json:
                    schema:
                        type: object
                        properties:
                            message:
                                type: string
                                description: What is wrong and what to do.
                            reason:
                                enum:
                                    - invalid
                                    - too_old
                                    - too_new
                                    - unauthenticated
                                    - forbidden
                                    - identity_reused
                                    - conflict
                                    - too_large
                                    - overloaded
                                    - disk_full
                                    - unavailable
                                    - not_owner
                                type: string
    securitySchemes:
        token:
            type: http
            description: Needed if the nodes were given certificates.
            scheme: bearer
security:
    - token: []
tags:
    - name: Admin
      description: |-
        Admin is for operators. Each call acts on the region of the node that is
         asked, and is safe to repeat. Those that can lose data or make a second owner need Status.guard.
         A log refuses one that has expired as "too_old", and one whose state has moved on as a "conflict".
    - name: Catalog
      description: |-
        Catalog changes a running cluster. A change needs both regions, so in a cut it is "unavailable", and may
         then still be made when the link returns. Once a call has returned, every node goes by it. Each is safe to repeat.
    - name: Pricing
      description: |-
        Pricing steers the multipliers while the cluster runs. Any node of either region
         takes any call, also in a cut, and both regions end with the same caps and policy.
         A multiplier whose watermark_ms has reached a change's commit_ms obeys it.
    - name: Surge
      description: |-
        Surge takes events in and serves windows and multipliers. Any node of either
         region answers any call.
