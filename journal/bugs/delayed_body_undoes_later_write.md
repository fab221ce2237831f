# A request whose body was delayed undid a later write

- **Found by** the tester of the fixes, a model.
- **Symptom.** The last bytes of a PutObject, Complete or DeleteObjects arrived 4 s after its headers, and it replaced a write that was signed 3 s later.
- **Cause.** The [refusal of stale requests](delayed_write_undoes_later_write.md) exempted every request whose headers were prompt.
- **Fix.** A body that stalls for 3 s ends that exemption.
- **Cost.** A live upload that stalls so long, while another write of its key overtakes it, is sent twice.
- **Test.** `request_whose_body_has_stalled_undoes_no_later_write` in `s3_api/delayed_writes.rs`.
