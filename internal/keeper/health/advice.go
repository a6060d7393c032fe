package health

// An advice is the first thing to do about some trouble, and the entry in docs/runbook.md that has the rest.
type advice struct{ entry, action string }

var (
	framesLost = advice{
		"FramesLost",
		"Find the reason with `butterfly gaps`, and put the loss in the logbook. Wipe nothing.",
	}
	neverSent = advice{
		"FramesLost",
		"Ask whether the detector sent them, and put the loss in the logbook. Wipe nothing.",
	}
	cannotTell  = advice{"SiteSilent", "Open the other site's dashboard, and believe the one that hears the buffers."}
	notSaved    = advice{"FramesNotSaved", "Get either site back: one is enough. Look at the readout's uplink first."}
	unaccounted = advice{"FramesUnaccountedFor", "Bring back the machines that are silent, with their disks."}
	skipped     = advice{"FramesUnaccountedFor", "Every machine answers, so ask whether the detector sent them."}
	atOneSite   = advice{
		"FramesAtOneSite",
		"Put off any work on the site that has them, and restore the other site or its link.",
	}
	inOneLocation = advice{
		"FramesAtOneSite",
		"Take no disk or machine away until repair has copied them, and bring back any that is silent.",
	}
	oldDisk      = advice{"DiskFromBeforeAWipe", "Keep the disk until you know it was a wipe."}
	storeDiskOut = advice{
		"StoreDiskOutOfService",
		"Repair is replacing its copies. If the disk does not return by itself, have it replaced.",
	}
	bufferDiskOut = advice{"BufferDiskOutOfService", "Warn the shift leader. Mend the disk, or replace and salvage it."}

	promptStopped = advice{"PromptPassStopped", "Find out who stopped it, and why, before you run that command."}
	resultsLate   = advice{"ResultsLate", "Tell those who steer by the results. If all slots are busy, start more workers."}
	fallingBehind = advice{"ResultsFallingBehind", "If all slots are busy, start more workers, at either site."}
	noWorkers     = advice{"ResultsFallingBehind", "Start workers at either site, or look at the batch system."}
	noCommits     = advice{"NoCommits", "Look at the other site's dashboard. If it says the same, start the ledger members that are down."}
	passStalled   = advice{"PassStalled", "Call the program's author, or whoever began the pass."}
	inDoubt       = advice{"SuspectFailures", "Call the program's author, or whoever began the pass."}
	notOpened     = advice{"RunNotOpened", "If the number is right, open it with `butterfly run start`. If not, stop the sender."}
	noBackup      = advice{"LedgerBackupFailing", "See that the stores answer and have room. Replace no ledger member's disk meanwhile."}

	throttled     = advice{"ReadoutThrottled", "Data is being lost. Tell the shift leader, and get either site back."}
	heldUp        = advice{"ReadoutThrottled", "Data may soon be lost. Tell the shift leader, and look at the sites."}
	turnedAway    = advice{"FramesTurnedAway", "Call those who look after the detector's sender, and have them send those frames again."}
	bufferFilling = advice{"BufferFilling", "Warn the shift leader, and bring back any site or store that is silent."}
	capYields     = advice{"BufferFilling", "Raise max_rate, or tell those who share that link."}
	diskFilled    = advice{"BufferFilling", "Find what else has filled that disk, and remove it."}
	bufferDown    = advice{"BufferDown", "Start it again at once, with its disk."}
	streamsSilent = advice{"StreamsSilent", "Call those who look after that part of the detector, unless the run is over."}
	lateFrames    = advice{"LateFrames", "Stop the sender if it has the wrong run number. Undelete the run if that was the mistake."}
	endOverruled  = advice{"EndOverruled", "Find out the run's true length, and end it again with that."}
	afterEnd      = advice{"FramesAfterEnd", "Reopen the run if it was ended by mistake. Otherwise restart the detector under a new number."}

	onStandby = advice{"StreamsOnStandby", "Bring their own buffers back, and restart no other buffer meanwhile."}
	noBuffer  = advice{"StreamsWithoutBuffer", "Start one of their buffers at once, and tell the shift leader."}

	fillingUp  = advice{"StoresFillingUp", "Make room before then: archive and delete old runs, or add a store."}
	tapeBehind = advice{
		"ArchiveStuck",
		"Ask those who look after that site's archive for more drives, before the stores fill.",
	}
	archiveStuck = advice{"ArchiveStuck", "Call those who look after that site's archive. It resumes by itself."}

	siteSilent = advice{"SiteSilent", "Find out whether it is the site or its link. Nothing needs switching over."}
	nodeDown   = advice{"NodeDown", "Start it again, and restart no other node meanwhile."}
	noKeeper   = advice{"NoCatalog", "Start a keeper at that site. It needs nothing from its old disk."}
	catchingUp = advice{"DebtNotShrinking", "Nothing, while the debt shrinks. Put off work on the other site."}
	behind     = advice{
		"DebtNotShrinking",
		"Nothing that answers is slow. Bring back any machine that is silent, and look for failed repairs.",
	}
	storeFull    = advice{"DiskNearlyFull", "Make room in the stores: delete an archived run, or add a store."}
	filesDiffer  = advice{"ClusterFilesDiffer", "Run `butterfly cluster apply` with the right file."}
	programsHeld = advice{"ClusterFilesDiffer", "Check each with `butterfly try`, and run `butterfly cluster apply`."}
	memberOut    = advice{"LedgerMemberNotServing", "Start it again, and restart no other member meanwhile."}

	slowMachine  = advice{"MachineSlow", "Have that machine looked at. Drain or stop it if it cannot be mended soon."}
	slowSender   = advice{"MachineSlow", "Call those who look after the senders of that buffer's streams."}
	buffersLimit = advice{"ClusterLimited", "Look at the readout's uplink, and at the buffers' processors."}
	linkLimits   = advice{"ClusterLimited", "If the link should carry more than that, call the network's operators."}
	capLimits    = advice{"ClusterLimited", "Raise max_rate in the cluster file, if others can spare the link."}
	windowLimits = advice{"ClusterLimited", "Look at the load on that site's keepers, and at the link's delay."}
	storesLimit  = advice{"ClusterLimited", "Find what else loads that site's stores, or add a store."}

	ledgerLost  = advice{"LedgerMemberNotServing", "Bring the members' disks back, or else restore the ledger."}
	nodeRevoked = advice{"NodeDown", "It is revoked. Give it a new certificate, or take it out of the cluster file."}
)
