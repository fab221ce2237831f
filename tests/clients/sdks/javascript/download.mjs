#!/usr/bin/env node
// Downloads an object with the AWS SDK for JavaScript, which validates its checksum.
//
// Usage: download.mjs BUCKET KEY FILE

import { createWriteStream } from "node:fs";
import { pipeline } from "node:stream/promises";
import { S3 } from "@aws-sdk/client-s3";

const [Bucket, Key, path] = process.argv.slice(2);
const { Body } = await new S3().getObject({ Bucket, Key });
await pipeline(Body, createWriteStream(path));
